package btree

// prefetchPage starts loading every cache line of p, so that the misses overlap.
//
//go:noescape
func prefetchPage(p *page)
