package planner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// backupDetectionDelay is how long a node remembers a read by an older build. A restart clears that memory.
const backupDetectionDelay = 20 * time.Second

// ErrFormatHeld reports that only an operator's hold delays an activation.
var ErrFormatHeld = errors.New("activation is on hold; run `cascade release-format` when no rollback is needed")

// GetFormatVersion returns the shard's active version. Its nodes remember that
// version if the layout has lost it to a recovery or to an outdated controller.
func (s Shard) GetFormatVersion() shard.FormatVersion {
	version := max(s.Layout.FormatVersion, shard.FormatVersion1)
	for _, health := range s.Health {
		version = max(version, health.Status.Durable.FormatVersion)
	}
	return version
}

// PlanFormat returns the version that the shard's layout should have. If that
// is not the latest, delay says why.
func PlanFormat(s Shard, controllers []adminapi.ControllerStatus, isHeld bool) (version shard.FormatVersion, delay error) {
	if version = s.GetFormatVersion(); version >= shard.MaxFormatVersion {
		return version, nil
	}
	if err := s.checkSupport(controllers, shard.MaxFormatVersion); err != nil {
		return version, err
	}
	if isHeld {
		return version, ErrFormatHeld
	}
	return shard.MaxFormatVersion, nil
}

// checkSupport names a process that does not support version. A silent one may
// have been rolled back since its last answer, so it counts as such.
func (s Shard) checkSupport(controllers []adminapi.ControllerStatus, version shard.FormatVersion) error {
	for _, controller := range controllers {
		if controller.Error != "" {
			return fmt.Errorf("the version of controller=%s is unknown: %s", controller.ID, controller.Error)
		}
	}
	isBackedUp := slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool {
		backup := s.Health[node.ID].Status.Backup
		return backup != nil && !backup.IsZero()
	})
	for _, node := range s.Layout.ListNodes() {
		if !s.Health[node.ID].Reachable {
			return fmt.Errorf("the version of node=%s is unknown until it answers or is removed", node.ID)
		}
		if status := s.Health[node.ID].Status; isBackedUp && status.Clock.Wall.Sub(status.StartedAt).Abs() < backupDetectionDelay {
			return fmt.Errorf("node=%s has just started, and has yet to learn the version of the shard's backup", node.ID)
		}
		if reader := s.Health[node.ID].Status.OutdatedReader; reader != nil && reader.MaxFormatVersion < version {
			return reader.CheckFormat("a backup or node that reads from node="+node.ID, version)
		}
	}
	if conflicts := append(ListControllerConflicts(controllers, version), s.listNodeConflicts(version)...); len(conflicts) > 0 {
		return errors.New(conflicts[0])
	}
	return nil
}

// ListControllerConflicts describes the controllers that are known to lack version.
func ListControllerConflicts(controllers []adminapi.ControllerStatus, version shard.FormatVersion) (conflicts []string) {
	for _, controller := range controllers {
		if err := controller.CheckFormat("controller="+controller.ID, version); err != nil && controller.Error == "" {
			conflicts = append(conflicts, err.Error())
		}
	}
	return conflicts
}

// listNodeConflicts describes the nodes that are known to lack version.
func (s Shard) listNodeConflicts(version shard.FormatVersion) (conflicts []string) {
	for _, node := range s.Layout.ListNodes() {
		if err := s.Health[node.ID].Status.CheckFormat("node="+node.ID, version); err != nil && s.Health[node.ID].Reachable {
			conflicts = append(conflicts, err.Error())
		}
	}
	return conflicts
}

// chooseFirstFormat returns the highest version that a new shard's running nodes support.
func (s Shard) chooseFirstFormat() shard.FormatVersion {
	version := shard.MaxFormatVersion
	for len(s.listNodeConflicts(version)) > 0 {
		version--
	}
	return version
}
