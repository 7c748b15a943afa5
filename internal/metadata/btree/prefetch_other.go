//go:build !amd64

package btree

func prefetchPage(*page) {}

func prefetchBytes(*byte, int) {}
