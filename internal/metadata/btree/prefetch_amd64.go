package btree

// prefetchPage starts loading every cache line of p, so that the misses overlap.
//
//go:noescape
func prefetchPage(p *page)

// prefetchBytes starts to load length bytes into the cache.
//
//go:noescape
func prefetchBytes(start *byte, length int)
