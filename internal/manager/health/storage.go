package health

func (d *diagnosis) checkStorage() {
	var names []string
	for _, failure := range d.status.StorageFailures {
		names = append(names, failure.FileSystem+" on "+failure.Client)
	}
	if len(names) != 0 {
		d.addProblem(LevelUnavailable, action{text: "Check the data directory and the log of each one. The first reports: " + d.status.StorageFailures[0].Error},
			"Mounts that cannot use their storage: %d%s. Reads or writes of contents fail there.", len(names), formatNames(names))
	}
}
