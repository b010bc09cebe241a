package config

import (
	"cmp"
	"fmt"
	"net"
	"strings"

	"example.com/cascade/internal/model/shard"
)

// Locations finds labels that would count one failure domain as two. The zero value is empty.
type Locations struct {
	// first maps each host, address and label to the first process that has it.
	first map[string]Process
}

// Add returns an error if process, which listens on addresses, contradicts an earlier one.
func (l *Locations) Add(process Process, addresses ...string) error {
	findFirst := func(kind, name string) Process {
		key := kind + "=" + strings.ToLower(name)
		if l.first == nil {
			l.first = make(map[string]Process)
		}
		if _, found := l.first[key]; !found {
			l.first[key] = process
		}
		return l.first[key]
	}
	var problems []error
	checkSpelling := func(kind, name, otherID, otherName string) {
		if name != otherName {
			problems = append(problems, fmt.Errorf("%s has %s=%q and %s has %[2]s=%[5]q, which differ only in case", process.ID, kind, name, otherID, otherName))
		}
	}
	checkZone := func(kind, name string) {
		if other := findFirst(kind, name); other.Region != process.Region || other.Zone != process.Zone {
			problems = append(problems, fmt.Errorf("%s=%q is in two zones: %s/%s for %s, and %s/%s for %s",
				kind, name, other.Region, other.Zone, other.ID, process.Region, process.Zone, process.ID))
		}
	}
	inRegion, inZone, onHost := findFirst("region", process.Region), findFirst("zone", process.Region+"/"+process.Zone), findFirst("host", process.Host)
	checkSpelling("region", process.Region, inRegion.ID, inRegion.Region)
	checkSpelling("zone", process.Zone, inZone.ID, inZone.Zone)
	checkSpelling("host", process.Host, onHost.ID, onHost.Host)
	checkZone("host", process.Host)
	for _, address := range addresses {
		// A cluster on loopback only pretends to have zones.
		if host, _, _ := net.SplitHostPort(address); host != "" && !IsLoopback(address) {
			checkZone("address", strings.TrimSuffix(host, "."))
		}
	}
	return cmp.Or(problems...)
}

// CheckPlacement returns an error if the loss of one machine or zone would do
// more harm than the labels suggest. Load does not call it, so that a cluster
// that already runs with such a placement can still start.
func (c *Cluster) CheckPlacement() error {
	var locations Locations
	for _, listener := range c.listListeners() {
		if err := locations.Add(*listener.process, listener.endpoint.Address); err != nil {
			return err
		}
	}
	if err := c.CheckControllerRegions(c.Rule); err != nil {
		return err
	}
	if len(c.ExternalStore) > 0 || len(c.Controllers) == 1 {
		return nil
	}
	voterZones, controllerCounts := make(map[string]bool), make(map[string]int)
	for _, node := range c.Nodes {
		if node.Role == shard.RoleVoter {
			voterZones[node.Region+"/"+node.Zone] = true
		}
	}
	// With two zones, one of them must hold half of the controllers or more.
	maxCount := len(c.Controllers) - 1
	if len(voterZones) > 2 {
		maxCount = len(c.Controllers) / 2
	}
	for _, controller := range c.Controllers {
		zone := controller.Region + "/" + controller.Zone
		if controllerCounts[zone]++; controllerCounts[zone] > maxCount {
			return fmt.Errorf("zone=%s has more than %d of the %d controllers, so its loss would stop the store; spread them over the zones", zone, maxCount, len(c.Controllers))
		}
	}
	return nil
}
