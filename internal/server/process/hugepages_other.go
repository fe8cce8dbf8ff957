//go:build !linux

package process

type heapRange struct{}

func reserveHeap(uint64) heapRange { return heapRange{} }

func (heapRange) useHugePages(bool) {}
