//go:build !linux

package btree

func adviseHugePages([]byte, bool) {}

func populateMemory([]byte) {}
