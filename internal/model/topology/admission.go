package topology

import "example.com/cascade/internal/base/network"

// GetAdmission says which certificates of node id are valid.
func (l Layout) GetAdmission(id string) network.Admission {
	return network.Admission{KeyIDs: l.AdmittedKeys[id], MinNotBefore: l.MinIssueTimes[id]}
}

// GetAdmission is Layout.GetAdmission.
func (v ShardView) GetAdmission(id string) network.Admission {
	return Layout{AdmittedKeys: v.AdmittedKeys, MinIssueTimes: v.MinIssueTimes}.GetAdmission(id)
}
