package config

import (
	"fmt"
	"slices"
)

// A controller group is a set of controllers with one store. The group of Cluster.Controllers
// is named "", and the standby controllers of each region form a group with the region's name.

// ListAllControllers returns the controllers, then the standby controllers.
func (c *Cluster) ListAllControllers() []Controller {
	return slices.Concat(c.Controllers, c.StandbyControllers)
}

// GetControllerGroup returns the group that takes over for region.
func (c *Cluster) GetControllerGroup(region string) string {
	if slices.ContainsFunc(c.StandbyControllers, func(controller Controller) bool { return controller.Region == region }) {
		return region
	}
	return ""
}

// FindControllerGroup returns the group of the controller with the given id.
func (c *Cluster) FindControllerGroup(id string) string {
	for _, controller := range c.StandbyControllers {
		if controller.ID == id {
			return controller.Region
		}
	}
	return ""
}

// SelectControllerGroup returns a copy of c whose Controllers are group, and whose StandbyControllers are all the others.
// It returns c if there is no such standby group.
func (c *Cluster) SelectControllerGroup(group string) *Cluster {
	if c.GetControllerGroup(group) == "" {
		return c
	}
	selected := *c
	selected.Controllers, selected.StandbyControllers = nil, slices.Clone(c.Controllers)
	for _, controller := range c.StandbyControllers {
		if controller.Region == group {
			selected.Controllers = append(selected.Controllers, controller)
		} else {
			selected.StandbyControllers = append(selected.StandbyControllers, controller)
		}
	}
	return &selected
}

func (v *validator) checkStandbyControllers(c *Cluster) {
	for index, controller := range c.StandbyControllers {
		key := fmt.Sprintf("standby_controllers[%d]", index)
		v.checkProcess(key, controller.Process)
		v.check(len(c.ExternalStore) == 0, key+".id", controller.ID, "standby controllers embed their own store; remove them or external_store")
		v.check(!slices.ContainsFunc(c.Controllers, func(other Controller) bool { return other.Region == controller.Region }),
			key+".region", controller.Region, "expected a region that has no entry in controllers")
	}
}
