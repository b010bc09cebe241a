package durability

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// encodedMembership is the JSON payload of a configuration frame. It lists each
// member once, because votes and the headers of log segments repeat it.
type encodedMembership struct {
	// Identity names the cluster and the shard, so that the chain hashes of different shards never agree.
	Identity          string      `json:"identity"`
	Epoch             gtid.Epoch  `json:"epoch"`
	Primary           string      `json:"primary"`
	Rule              Rule        `json:"rule"`
	IsPrimaryOptional bool        `json:"primary_optional,omitempty"`
	RuleSource        PlanVersion `json:"rule_source,omitzero"`
	// Members holds the ID, incarnation, zone and region of each member.
	Members [][4]string `json:"members"`
	// Sets holds indexes into Members: the ack set, and then each previous set of electors.
	Sets [][]uint `json:"sets"`
	// Ownership needs format version 5.
	Ownership *split.Ownership `json:"ownership,omitempty"`
}

// Encode returns the payload of m's frame in the shard that identity names.
func (m Membership) Encode(identity string) []byte {
	c, members := m.Current, m.ListMembers()
	encoded := encodedMembership{Identity: identity, Epoch: m.Epoch, Primary: c.Primary, Rule: c.Rule, IsPrimaryOptional: c.IsPrimaryOptional, RuleSource: m.RuleSource}
	encoded.Ownership = m.Ownership
	for _, member := range members {
		encoded.Members = append(encoded.Members, [4]string{member.ID, member.Incarnation, member.Zone, member.Region})
	}
	for _, set := range append([]Electors{c.AckSet}, m.Previous...) {
		var indexes []uint
		for _, member := range set {
			indexes = append(indexes, uint(slices.Index(members, member)))
		}
		encoded.Sets = append(encoded.Sets, indexes)
	}
	payload, _ := json.Marshal(encoded) // Strings and integers always encode.
	return payload
}

// ParseMembership reads the result of Encode.
func ParseMembership(payload string) (Membership, error) {
	var encoded encodedMembership
	if err := json.Unmarshal([]byte(payload), &encoded); err != nil {
		return Membership{}, fmt.Errorf("parse configuration=%.64q: %w", payload, err)
	}
	m := Membership{Epoch: encoded.Epoch, Current: Configuration{Primary: encoded.Primary, Rule: encoded.Rule, IsPrimaryOptional: encoded.IsPrimaryOptional}}
	m.RuleSource, m.Ownership = encoded.RuleSource, encoded.Ownership
	for setIndex, indexes := range encoded.Sets {
		var set Electors
		for _, index := range indexes {
			if index >= uint(len(encoded.Members)) {
				return Membership{}, fmt.Errorf("parse configuration=%.64q: index=%d exceeds member_count=%d", payload, index, len(encoded.Members))
			}
			fields := encoded.Members[index]
			set = append(set, Member{ID: fields[0], Incarnation: fields[1], Zone: fields[2], Region: fields[3]})
		}
		if setIndex == 0 {
			m.Current.AckSet = set
		} else {
			m.Previous = append(m.Previous, set)
		}
	}
	return m, nil
}
