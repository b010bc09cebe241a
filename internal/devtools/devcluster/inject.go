package devcluster

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/devtools/emulation"
)

var processActions = map[Action]func(*child) error{
	ActionKill:      (*child).kill,
	ActionStop:      (*child).stop,
	ActionPowerLoss: (*child).cutPower,
	ActionStart:     (*child).start,
	ActionPause:     (*child).pause,
	ActionResume:    (*child).resume,
}

// applyFault returns the ids of the processes that the fault's targets name.
func (s *supervisor) applyFault(fault Fault) ([]string, error) {
	if len(fault.Targets) == 0 && fault.Action != ActionHeal {
		return nil, fmt.Errorf("action=%s needs a target", fault.Action)
	}
	targets, targetsErr := s.expandTargets(fault.Targets)
	peers, peersErr := s.expandTargets(fault.Peers)
	if err := errors.Join(targetsErr, peersErr); err != nil {
		return nil, err
	}
	children := s.selectChildren(targets)
	ids := make([]string, len(children))
	for index, child := range children {
		ids[index] = child.process.ID
	}
	if action, isProcessAction := processActions[fault.Action]; isProcessAction {
		return ids, runOnAll(children, action)
	}

	s.conditionsMutex.Lock()
	defer s.conditionsMutex.Unlock()
	rule := emulation.Rule{From: targets, To: peers, IsOneWay: fault.IsOneWay, Link: fault.Link}
	var err error
	switch fault.Action {
	case ActionPartition:
		s.conditions.Partitions = append(removeRule(s.conditions.Partitions, rule), rule)
	case ActionHeal:
		s.conditions.Partitions = slices.DeleteFunc(s.conditions.Partitions, func(partition emulation.Rule) bool {
			return len(targets) == 0 || slices.ContainsFunc(children, func(child *child) bool {
				return partition.From.Match(child.process) || partition.To.Match(child.process)
			})
		})
	case ActionLink:
		err = s.setLink(rule)
	case ActionSlowDisk:
		err = s.setDisks(children, fault.Disk)
	default:
		err = fmt.Errorf("unknown action=%q", fault.Action)
	}
	if err != nil {
		return nil, err
	}
	return ids, s.environment.Publish(s.conditions)
}

func (s *supervisor) setLink(rule emulation.Rule) error {
	link := rule.Link
	if link.Delay < 0 || link.Jitter < 0 || link.BytesPerSecond < 0 || link.LossPercent < 0 || link.LossPercent > 100 {
		return fmt.Errorf("link has delay=%s jitter=%s loss_percent=%g bytes_per_second=%d; expected no negative value and at most 100%% loss",
			link.Delay, link.Jitter, link.LossPercent, link.BytesPerSecond)
	}
	s.conditions.Links = removeRule(s.conditions.Links, rule)
	if link != (Link{}) {
		s.conditions.Links = append(s.conditions.Links, rule)
	}
	return nil
}

func (s *supervisor) setDisks(children []*child, disk Disk) error {
	if disk.SyncDelay < 0 || disk.BytesPerSecond < 0 {
		return fmt.Errorf("disk has sync_delay=%s bytes_per_second=%d; expected no negative value", disk.SyncDelay, disk.BytesPerSecond)
	}
	nodes := slices.DeleteFunc(slices.Clone(children), func(child *child) bool { return child.kind != KindNode })
	if len(nodes) == 0 {
		return errors.New("only the disks of nodes are emulated; pause a controller instead")
	}
	for _, node := range nodes {
		s.conditions.Disks[node.process.ID] = disk
	}
	return nil
}

// removeRule drops the rules that cover the same traffic as replacement, or one direction of it.
func removeRule(rules []emulation.Rule, replacement emulation.Rule) []emulation.Rule {
	return slices.DeleteFunc(rules, func(rule emulation.Rule) bool {
		isSame := slices.Equal(rule.From, replacement.From) && slices.Equal(rule.To, replacement.To)
		isReversed := slices.Equal(rule.From, replacement.To) && slices.Equal(rule.To, replacement.From)
		return isSame || isReversed && !replacement.IsOneWay
	})
}

// expandTargets replaces groups by their ids, and refuses names that match nothing.
func (s *supervisor) expandTargets(targets []string) (emulation.Selectors, error) {
	groups := map[string]Kind{TargetControllers: KindController, TargetNodes: KindNode}
	var selectors emulation.Selectors
	for _, target := range targets {
		if kind, isGroup := groups[target]; isGroup {
			for _, child := range s.children {
				if child.kind == kind {
					selectors = append(selectors, child.process.ID)
				}
			}
			continue
		}
		if len(s.selectChildren(emulation.Selectors{target})) == 0 {
			example := s.cluster.Nodes[0]
			return nil, fmt.Errorf("unknown target=%q; expected an id (%s, %s), a host (%s), a zone (%s), a region (%s), nodes, controllers or all",
				target, example.ID, s.cluster.Controllers[0].ID, example.Host, example.Zone, example.Region)
		}
		selectors = append(selectors, target)
	}
	slices.Sort(selectors)
	return selectors, nil
}

func (s *supervisor) selectChildren(selectors emulation.Selectors) []*child {
	return slices.DeleteFunc(slices.Clone(s.children), func(child *child) bool { return !selectors.Match(child.process) })
}
