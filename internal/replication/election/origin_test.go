package election

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// This file model-checks S7 for a shard of format version 1. That version's election
// through the store is a model, whose voters restart on this build one by one, at any
// step. The origin and the first election are the production code.

var (
	modelVoterCount = flag.Int("model-voter-count", 3, "number of voters in the model of S7, at most 4")
	modelEpochCount = flag.Int("model-epoch-count", 2, "number of epochs that the store allocates in the model of S7")
)

const (
	maxModelVoterCount = 4
	maxModelLogLength  = 3
	maxModelRevision   = 3
)

// voterSet has a bit for each voter.
type voterSet uint8

func (s voterSet) has(index int) bool { return s>>index&1 == 1 }

func (s voterSet) includes(member durability.Member) bool { return s.has(int(member.ID[0] - 'a')) }

func (s voterSet) listMembers() (members []durability.Member) {
	for index, id := range []string{"a", "b", "c", "d"} {
		if s.has(index) {
			members = append(members, durability.Member{ID: id, Zone: "xyzx"[index : index+1]})
		}
	}
	return members
}

// modelLog holds the epoch of each frame, as a digit.
type modelLog string

func (l modelLog) getLast() gtid.GTID {
	if l == "" {
		return gtid.GTID{}
	}
	return gtid.GTID{Epoch: gtid.Epoch(l[len(l)-1] - '0'), Sequence: gtid.Sequence(len(l))}
}

func (l modelLog) extend(epoch uint8) modelLog { return l + modelLog(rune('0'+epoch)) }

type modelRecord struct {
	revision, epoch, primaryEpoch, primary uint8
	ackSet                                 voterSet
}

type modelVoter struct {
	log           modelLog
	promisedEpoch uint8
	// isLeading is true from the first frame of promisedEpoch. record is then set by its publication.
	isLeading bool
	record    modelRecord
	// holders have acknowledged the end of the leader's log.
	holders voterSet
}

type modelState struct {
	voters [maxModelVoterCount]modelVoter
	// upgraded voters run this build, and emptied ones do so on an empty disk.
	upgraded, emptied voterSet
	// record is the store's, and seen the one that the upgraded voters last read.
	record, seen   modelRecord
	nominatedEpoch uint8
	// introduced is not empty once the origin is set, from seen and these voters.
	introduced voterSet
	committed  modelLog
}

// originModel is the rule under test.
type originModel struct {
	rule         durability.Rule
	chooseOrigin func(shard.Record, []durability.Member) (durability.Configuration, bool)
	// These are mutations.
	ignoresRevision, keepsEmptiedIncarnation bool
}

func (m originModel) buildRecord(record modelRecord) shard.Record {
	return shard.Record{
		Epoch: gtid.Epoch(record.epoch), PrimaryEpoch: gtid.Epoch(record.primaryEpoch),
		Configuration: durability.Configuration{Primary: string(rune('a' + record.primary)), AckSet: record.ackSet.listMembers(), Rule: m.rule},
	}
}

func (m originModel) listIncarnations(s modelState, voters voterSet) []durability.Member {
	members := voters.listMembers()
	for index, member := range members {
		if s.emptied.includes(member) && !m.keepsEmptiedIncarnation {
			members[index].Incarnation = "new"
		}
	}
	return members
}

// listSuccessors returns the states that one step leads to.
func (m originModel) listSuccessors(s modelState) (successors []modelState) {
	step := func(isEnabled bool, edit func(next *modelState)) {
		if isEnabled {
			successors = append(successors, s)
			edit(&successors[len(successors)-1])
		}
	}
	canSwap := s.introduced == 0 && s.record.revision < maxModelRevision
	step(canSwap && int(s.record.epoch) < *modelEpochCount, func(next *modelState) { next.record.epoch++; next.record.revision++ })
	step(s.introduced == 0 && s.upgraded != 0, func(next *modelState) { next.seen = s.record })
	if s.introduced == 0 && s.seen.epoch > 0 && (s.seen == s.record || m.ignoresRevision) {
		_, isReady := m.chooseOrigin(m.buildRecord(s.seen), m.listIncarnations(s, s.upgraded))
		step(isReady, func(next *modelState) { next.introduced = s.upgraded })
	}
	for index, voter := range s.voters[:*modelVoterCount] {
		self := voterSet(1) << index
		if s.upgraded.has(index) {
			continue
		}
		step(true, func(next *modelState) {
			next.upgraded, next.voters[index] = s.upgraded|self, modelVoter{log: voter.log}
		})
		step(s.emptied == 0, func(next *modelState) {
			next.upgraded, next.emptied, next.voters[index] = s.upgraded|self, self, modelVoter{}
		})
		// The voter is fenced.
		step(voter.promisedEpoch < s.record.epoch, func(next *modelState) { next.voters[index] = modelVoter{log: voter.log, promisedEpoch: s.record.epoch} })
		// A primary writes, and commits.
		step(voter.record.epoch > 0 && len(voter.log) < maxModelLogLength, func(next *modelState) {
			next.voters[index].log, next.voters[index].holders = voter.log.extend(voter.promisedEpoch), self
		})
		step(voter.record.epoch > 0 && len(voter.log) > len(s.committed) && m.buildRecord(voter.record).IsSatisfied(voter.holders.includes),
			func(next *modelState) { next.committed = voter.log })
		for other, follower := range s.voters[:*modelVoterCount] {
			step(voter.isLeading && other != index && !s.upgraded.has(other) && follower.promisedEpoch <= voter.promisedEpoch, func(next *modelState) {
				next.voters[other] = modelVoter{log: voter.log, promisedEpoch: voter.promisedEpoch}
				next.voters[index].holders |= 1 << other
			})
		}
		for voters := range voterSet(1) << *modelVoterCount {
			if !voters.has(index) || voter.promisedEpoch != s.record.epoch {
				continue
			}
			// A candidate starts the allocated epoch.
			log, isRevoked := m.chooseFencedLog(s, voters)
			step(isRevoked && s.nominatedEpoch < s.record.epoch, func(next *modelState) {
				next.voters[index] = modelVoter{log: log.extend(s.record.epoch), promisedEpoch: s.record.epoch, isLeading: true, holders: self}
				next.nominatedEpoch = s.record.epoch
			})
			// A leader publishes its first ack set or another one, which commits its log.
			record := modelRecord{s.record.revision + 1, s.record.epoch, s.record.epoch, uint8(index), voters}
			step(canSwap && voter.isLeading && voters != voter.record.ackSet && m.buildRecord(record).IsSatisfied(voter.holders.includes), func(next *modelState) {
				next.record, next.voters[index].record, next.committed = record, record, voter.log
			})
		}
	}
	return successors
}

// chooseFencedLog returns the most advanced log of voters, if they are fenced and revoke the primary.
func (m originModel) chooseFencedLog(s modelState, voters voterSet) (log modelLog, isRevoked bool) {
	for index, voter := range s.voters {
		switch {
		case !voters.has(index):
		case voter.promisedEpoch != s.record.epoch:
			return "", false
		case voter.log.getLast().Compare(log.getLast()) > 0:
			log = voter.log
		}
	}
	return log, m.buildRecord(s.record).IsRevoked(voters.includes)
}

// checkElections tries every election among the upgraded voters. Their logs do not change,
// so a later state also shows whether an old primary commits behind a winner.
func (m originModel) checkElections(s modelState) (hasWinner bool, err error) {
	configuration, _ := m.chooseOrigin(m.buildRecord(s.seen), m.listIncarnations(s, s.introduced))
	for voters := s.upgraded; voters != 0; voters = (voters - 1) & s.upgraded {
		var votes Tally
		for _, member := range m.listIncarnations(s, voters) {
			ballot := Ballot{Voter: Voter{Member: member}, Membership: durability.Membership{Current: configuration}}
			log := s.voters[member.ID[0]-'a'].log
			for length := range len(log) {
				ballot.Log.History = ballot.Log.History.Extend(log[:length+1].getLast())
			}
			votes.Add(ballot)
		}
		if winner, isWon := votes.FindWinningLog(); isWon {
			if hasWinner = true; !strings.HasPrefix(string(s.voters[winner.Member.ID[0]-'a'].log), string(s.committed)) {
				return true, fmt.Errorf("voters=%04b win with the log of voter=%s, which lacks a committed frame, in state=%+v", voters, winner.Member.ID, s)
			}
		}
	}
	return hasWinner, nil
}

// explore visits every state. It returns their number, and the fewest voters that ever won.
func (m originModel) explore() (stateCount, minWinnerCount int, err error) {
	var pending []modelState
	for ackSet := range voterSet(1) << *modelVoterCount {
		s := modelState{record: modelRecord{epoch: 1, primaryEpoch: 1, ackSet: ackSet}, nominatedEpoch: 1, committed: "1"}
		for index := range s.voters {
			s.voters[index] = modelVoter{log: "1", promisedEpoch: 1}
		}
		s.voters[0] = modelVoter{log: "1", promisedEpoch: 1, isLeading: true, record: s.record, holders: ackSet}
		if m.buildRecord(s.record).IsSatisfiable() {
			pending = append(pending, s)
		}
	}
	isVisited, minWinnerCount := map[modelState]bool{}, *modelVoterCount
	for len(pending) > 0 {
		s := pending[len(pending)-1]
		pending = append(pending[:len(pending)-1], slices.DeleteFunc(m.listSuccessors(s), func(next modelState) bool {
			wasVisited := isVisited[next]
			isVisited[next] = true
			return wasVisited
		})...)
		if s.introduced == 0 {
			continue
		}
		switch hasWinner, err := m.checkElections(s); {
		case err != nil:
			return len(isVisited), 0, err
		case hasWinner:
			minWinnerCount = min(minWinnerCount, bits.OnesCount8(uint8(s.upgraded)))
		}
	}
	return len(isVisited), minWinnerCount, nil
}

func TestOriginKeepsEveryCommitOfVersion1(t *testing.T) {
	for _, rule := range []durability.Rule{durability.Majority, durability.CrossZone, durability.All} {
		stateCount, minWinnerCount, err := originModel{rule: rule, chooseOrigin: ChooseOrigin}.explore()
		if t.Logf("rule=%s state_count=%d", rule, stateCount); err != nil || minWinnerCount == *modelVoterCount {
			t.Errorf("rule=%s: error=%v min_winner_count=%d, expected no lost commit, and a winner without one voter", rule, err, minWinnerCount)
		}
	}
}

func TestOriginModelRejectsMutants(t *testing.T) {
	nameIntroduced := func(record shard.Record, introduced []durability.Member) (durability.Configuration, bool) {
		return durability.Configuration{AckSet: introduced, Rule: record.Rule}, len(introduced) > 1
	}
	for name, mutant := range map[string]originModel{
		"the origin names the voters that have started": {chooseOrigin: nameIntroduced},
		"the origin comes from an outdated record":      {chooseOrigin: ChooseOrigin, ignoresRevision: true},
		"an empty disk keeps its incarnation":           {chooseOrigin: ChooseOrigin, keepsEmptiedIncarnation: true},
	} {
		mutant.rule = durability.Majority
		if _, _, err := mutant.explore(); err == nil {
			t.Errorf("no commit is lost if %s", name)
		}
	}
}
