//go:build !linux

package node

func adviseHugeHeap(int64) {}
