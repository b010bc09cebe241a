package lineage

import (
	"encoding/json"
	"fmt"

	"github.com/klauspost/compress/s2"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// statement is what a controller signs. It has either Recovery or Layout.
type statement struct {
	ClusterID string          `json:"cluster_id"`
	Shard     int             `json:"shard"`
	Recovery  *HistoryID      `json:"recovery,omitempty"`
	Layout    *layoutRevision `json:"layout,omitempty"`
}

type layoutRevision struct {
	StoreID string `json:"store_id"`
	// MinRevision follows the revision of the layout that this one replaces. The store assigns the
	// exact one only after the signature. Either value orders the layouts of a store alike.
	MinRevision int64           `json:"min_revision"`
	Contents    topology.Layout `json:"contents"`
}

// Signer signs what a controller is about to store. A signature must become visible only with its subject.
type Signer struct {
	ClusterID string
	// Sign returns a message with the controller's signature.
	Sign func(message []byte) (signed []byte, err error)
}

// SignRecovery certifies the history of record (G2). It returns nil for a shard that has had no recovery.
func (s Signer) SignRecovery(shardID int, record shard.Record) ([]byte, error) {
	if history := IdentifyRecord(record); history.Generation() > 0 {
		return s.signStatement(statement{ClusterID: s.ClusterID, Shard: shardID, Recovery: &history})
	}
	return nil, nil
}

// SignLayout certifies layout, which still has the Revision of the one that it replaces (G6).
func (s Signer) SignLayout(shardID int, layout topology.Layout) ([]byte, error) {
	return s.signStatement(statement{ClusterID: s.ClusterID, Shard: shardID, Layout: &layoutRevision{layout.StoreID, layout.Revision + 1, layout}})
}

func (s Signer) signStatement(subject statement) ([]byte, error) {
	encoded, err := json.Marshal(subject)
	if err != nil {
		return nil, err
	}
	return s.Sign(s2.EncodeBetter(nil, encoded))
}

// Verifier checks a Signer's results for one shard.
type Verifier struct {
	ClusterID string
	Shard     int
	// Verify returns the message in a result of Signer.Sign, if a controller has signed it.
	Verify func(signed []byte) (message []byte, err error)
}

// Proof shows that a controller has stored a recovery. Only a Verifier makes one, and the zero value proves nothing.
type Proof struct {
	history HistoryID
	signed  []byte
}

// GetHistory returns the history that the recovery has started.
func (p Proof) GetHistory() HistoryID { return p.history }

// GetSigned returns the result of SignRecovery, for other nodes.
func (p Proof) GetSigned() []byte { return p.signed }

// VerifyRecovery takes a result of SignRecovery from any source. Without one it returns the zero Proof.
func (v Verifier) VerifyRecovery(signed []byte) (Proof, error) {
	if len(signed) == 0 {
		return Proof{}, nil
	}
	subject, err := v.verifyStatement(signed)
	if err != nil {
		return Proof{}, err
	} else if subject.Recovery == nil {
		return Proof{}, fmt.Errorf("the statement of shard=%d names no recovery", v.Shard)
	}
	return Proof{*subject.Recovery, signed}, nil
}

// VerifyLayout takes a result of SignLayout from any source. The view's Record has only its StoreID.
func (v Verifier) VerifyLayout(signed []byte) (topology.ShardView, error) {
	subject, err := v.verifyStatement(signed)
	if err != nil {
		return topology.ShardView{}, err
	} else if subject.Layout == nil {
		return topology.ShardView{}, fmt.Errorf("the statement of shard=%d has no layout", v.Shard)
	}
	stored := topology.Shard{Record: shard.Record{StoreID: subject.Layout.StoreID}, Layout: subject.Layout.Contents, SignedLayout: signed}
	stored.Layout.Revision = subject.Layout.MinRevision
	return stored.BuildView(), nil
}

func (v Verifier) verifyStatement(signed []byte) (subject statement, err error) {
	message, err := v.Verify(signed)
	if err == nil {
		message, err = s2.Decode(nil, message)
	}
	if err == nil {
		err = json.Unmarshal(message, &subject)
	}
	if err == nil && (subject.ClusterID != v.ClusterID || subject.Shard != v.Shard) {
		err = fmt.Errorf("the statement is for cluster_id=%q and shard=%d; expected cluster_id=%s and shard=%d", subject.ClusterID, subject.Shard, v.ClusterID, v.Shard)
	}
	return subject, err
}
