package partition

// The maps of a partition are nil while they are empty, because a Go map never shrinks and most partitions
// are idle.

func putInMap[Map ~map[Key]Value, Key comparable, Value any](table *Map, key Key, value Value) {
	if *table == nil {
		*table = Map{}
	}
	(*table)[key] = value
}

func deleteFromMap[Map ~map[Key]Value, Key comparable, Value any](table *Map, key Key) {
	if delete(*table, key); len(*table) == 0 {
		*table = nil
	}
}
