package health

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
)

// ListReadyControllers returns the controllers of cluster whose probes succeeded.
func ListReadyControllers(cluster *config.Cluster, probes []adminapi.ControllerStatus) []config.Controller {
	return slices.DeleteFunc(slices.Clone(cluster.Controllers), func(controller config.Controller) bool {
		return !slices.ContainsFunc(probes, func(probe adminapi.ControllerStatus) bool { return probe.ID == controller.ID && probe.Error == "" })
	})
}

// HasStoreQuorum reports whether the store of cluster works while only the running controllers do.
func HasStoreQuorum(cluster *config.Cluster, running []config.Controller) bool {
	return len(cluster.ExternalStore) > 0 || 2*len(running) > len(cluster.Controllers)
}

func (o Observation) describeStore() (store adminapi.StoreStatus, warnings []string) {
	store.Reachable = o.HasStore
	if !o.HasStore {
		warnings = append(warnings, fmt.Sprintf("the store is unreachable from %s: operations, tree repair and the audit log wait, "+
			"and members, drains and pauses may be out of date; start the other controllers, or ask one with `cascade status --controller ADDRESS`", o.ControllerID))
	}
	if len(o.Cluster.ExternalStore) == 0 {
		store.Tolerance = new(planner.MeasureTolerance(ListReadyControllers(o.Cluster, o.Controllers),
			func(controller config.Controller) (string, string) { return controller.ID, controller.Zone },
			func(survivors []config.Controller) bool { return o.HasStore && HasStoreQuorum(o.Cluster, survivors) }))
	}
	for _, controller := range o.Controllers {
		if controller.Error != "" {
			warnings = append(warnings, fmt.Sprintf("controller %s is not ready: %s", controller.ID, controller.Error))
		}
	}
	for _, controller := range o.StandbyControllers {
		if controller.Error != "" {
			warnings = append(warnings, fmt.Sprintf("standby controller %s is not ready: %s", controller.ID, controller.Error))
		}
	}
	return store, warnings
}

// listStoreAccessWarnings names the nodes that cannot read a store which the controller can.
func (o Observation) listStoreAccessWarnings(view planner.Shard) []string {
	var ids []string
	for _, node := range view.Layout.ListNodes() {
		if observed := view.Health[node.ID]; observed.Reachable && observed.Status.StoreError != "" {
			ids = append(ids, node.ID)
		}
	}
	if !o.HasStore || len(ids) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the store is unreachable from %s, so changes of parents, roles and members wait: %s",
		joinNames(ids), view.Health[ids[0]].Status.StoreError)}
}
