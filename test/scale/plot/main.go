// Command plot draws the figures of docs/performance.md from the reports in test/scale/reports.
//
//	go run -C test/scale/plot .
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
)

// figure is one element of figures.json. It has either a Report, which is drawn over time, or Curves.
type figure struct {
	Output string `json:"output"`
	Title  string `json:"title"`
	// Report is the output of 'rangefs bench --json'.
	Report string `json:"report"`
	// Samples, which is optional, is the output of 'probe observe' during the same run.
	Samples string  `json:"samples"`
	Events  []event `json:"events"`
	// Curves maps a label to reports with different server counts.
	Curves map[string][]string `json:"curves"`
}

type event struct {
	Second float64 `json:"second"`
	Label  string  `json:"label"`
}

func main() {
	reportDirectory := flag.String("reports", "../reports", "directory with figures.json and the files that it names")
	outputDirectory := flag.String("output", "../../../docs/images", "directory for the figures")
	flag.Parse()
	if err := drawFigures(*reportDirectory, *outputDirectory); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func drawFigures(reportDirectory, outputDirectory string) error {
	figures, err := readValues[[]figure](filepath.Join(reportDirectory, "figures.json"))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for _, f := range figures[0] {
		buildPanels := buildTimeline
		if f.Report == "" {
			buildPanels = buildScalingCurve
		}
		panels, err := buildPanels(f, reportDirectory)
		if err == nil {
			panels[0].Title.Text = f.Title
			err = savePanels(panels, filepath.Join(outputDirectory, f.Output))
		}
		if err != nil {
			return fmt.Errorf("figure %q: %w", f.Output, err)
		}
	}
	return nil
}

// readValues decodes a file of one or more JSON values.
func readValues[Value any](path string) (values []Value, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); len(values) == 0 || decoder.More(); {
		var value Value
		if err := decoder.Decode(&value); err != nil {
			return nil, fmt.Errorf("decode value %d of %q: %w", len(values)+1, path, err)
		}
		values = append(values, value)
	}
	return values, nil
}
