package lineage

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"example.com/cascade/internal/model/shard"
)

const testSignature = "signed:"

var (
	testSigner   = Signer{ClusterID: "cluster", Sign: func(message []byte) ([]byte, error) { return append([]byte(testSignature), message...), nil }}
	testVerifier = Verifier{ClusterID: "cluster", Verify: func(signed []byte) ([]byte, error) {
		if message, isSigned := bytes.CutPrefix(signed, []byte(testSignature)); isSigned {
			return message, nil
		}
		return nil, errors.New("invalid signature")
	}}
)

func newProof(t *testing.T, history HistoryID) Proof {
	t.Helper()
	signed, signErr := testSigner.SignRecovery(0, shard.Record{Epoch: history.OriginEpoch, StoreID: history.StoreID, ReplacedEpochs: history.ReplacedEpochs})
	proof, verifyErr := testVerifier.VerifyRecovery(signed)
	if err := errors.Join(signErr, verifyErr); err != nil || !reflect.DeepEqual(proof.GetHistory(), history) {
		t.Fatalf("proof=%+v, error=%v; expected history=%+v", proof, err, history)
	}
	return proof
}

func TestStatementProvesNothingElsewhere(t *testing.T) {
	signed := newProof(t, nextHistory).GetSigned()
	otherShard, otherCluster := testVerifier, testVerifier
	otherShard.Shard, otherCluster.ClusterID = 1, "other"
	for name, verifier := range map[string]Verifier{"shard": otherShard, "cluster": otherCluster} {
		if proof, err := verifier.VerifyRecovery(signed); err == nil {
			t.Errorf("another %s accepts proof=%+v", name, proof)
		}
	}
	if _, err := testVerifier.VerifyLayout(signed); err == nil {
		t.Error("a recovery is accepted as a layout")
	}
	if _, err := testVerifier.VerifyRecovery(newStoredShard(t, "a", 1).SignedLayout); err == nil {
		t.Error("a layout is accepted as a recovery")
	}
}
