package controller

import (
	"testing"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
)

func TestNodeOfAnotherClusterIsNoMember(t *testing.T) {
	for clusterID, isMember := range map[string]bool{"first": true, "": true, "second": false} {
		err := newObserver(nil, "first", 2).checkIdentity(metadata.NodeSpec{ID: "v1"}, nodeapi.NodeStatus{ID: "v1", ClusterID: clusterID})
		if (err == nil) != isMember {
			t.Errorf("checkIdentity() = %v for cluster_id=%q", err, clusterID)
		}
	}
}
