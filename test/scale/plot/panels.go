package main

import (
	"errors"
	"image/color"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const panelWidth, panelHeight = 22 * vg.Centimeter, 5.5 * vg.Centimeter

// report holds the keys of a benchmark report that are drawn.
type report struct {
	StartTime        time.Time `json:"start_time"`
	ServerCount      float64   `json:"server_count"`
	ServerCPUPerTask float64   `json:"server_cpu_us_per_task"`
	Series           struct {
		Rate     []float64 `json:"tasks_per_second"`
		WriteP99 []float64 `json:"create_p99_ms"`
		ReadP99  []float64 `json:"read_p99_ms"`
	} `json:"series"`
}

type sample struct {
	Time                 float64 `json:"time"`
	UnavailableCount     float64 `json:"unavailable"`
	UnderReplicatedCount float64 `json:"under_replicated"`
	PartitionCount       float64 `json:"partitions"`
}

type series struct {
	label  string
	points plotter.XYs
}

func newPanel(axisLabel string, allSeries ...series) (*plot.Plot, error) {
	panel := plot.New()
	panel.Y.Label.Text, panel.Legend.Top = axisLabel, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{230}, color.Gray{230}
	panel.Add(grid)
	for index, s := range allSeries {
		line, err := plotter.NewLine(s.points)
		if err != nil {
			return nil, err
		}
		line.Color = plotutil.DarkColors[(index+2)%len(plotutil.DarkColors)]
		panel.Add(line)
		if s.label != "" {
			panel.Legend.Add(s.label, line)
		}
	}
	return panel, nil
}

// listPoints omits the zeros, which mark seconds without a call, if isLogarithmic is set.
func listPoints(values []float64, isLogarithmic bool) (points plotter.XYs) {
	for second, value := range values {
		if value > 0 || !isLogarithmic {
			points = append(points, plotter.XY{X: float64(second), Y: value})
		}
	}
	return points
}

func buildTimeline(f figure, directory string) ([]*plot.Plot, error) {
	reports, err := readValues[report](filepath.Join(directory, f.Report))
	if err != nil {
		return nil, err
	}
	r := reports[0]
	rate, rateError := newPanel("frames/s", series{"", listPoints(r.Series.Rate, false)})
	latency, latencyError := newPanel("p99 per second (ms)",
		series{"writes", listPoints(r.Series.WriteP99, true)}, series{"reads", listPoints(r.Series.ReadP99, true)})
	if err := errors.Join(rateError, latencyError); err != nil {
		return nil, err
	}
	rate.Y.Min, rate.Y.Max = 0, 1.25*rate.Y.Max
	latency.Y.Scale, latency.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	latency.Y.Min, latency.Y.Max = min(latency.Y.Min, 1), 3*latency.Y.Max
	panels := []*plot.Plot{rate, latency}
	if f.Samples != "" {
		partitions, err := buildPartitionPanel(filepath.Join(directory, f.Samples), r)
		if err != nil {
			return nil, err
		}
		panels = append(panels, partitions)
	}
	for index, panel := range panels {
		panel.X.Min, panel.X.Max = 0, float64(len(r.Series.Rate))
		if err := markEvents(panel, f.Events, index == 0); err != nil {
			return nil, err
		}
	}
	panels[len(panels)-1].X.Label.Text = "seconds"
	return panels, nil
}

func buildPartitionPanel(path string, r report) (*plot.Plot, error) {
	samples, err := readValues[sample](path)
	if err != nil {
		return nil, err
	}
	all, underReplicated, unavailable := series{label: "all"}, series{label: "under-replicated"}, series{label: "without a leader"}
	for _, s := range samples {
		if second := s.Time - float64(r.StartTime.UnixMilli())/1000; second >= 0 && second <= float64(len(r.Series.Rate)) {
			all.points = append(all.points, plotter.XY{X: second, Y: s.PartitionCount})
			underReplicated.points = append(underReplicated.points, plotter.XY{X: second, Y: s.UnderReplicatedCount})
			unavailable.points = append(unavailable.points, plotter.XY{X: second, Y: s.UnavailableCount})
		}
	}
	panel, err := newPanel("partitions", all, underReplicated, unavailable)
	if err == nil {
		panel.Y.Max *= 1.5
	}
	return panel, err
}

func markEvents(panel *plot.Plot, events []event, hasLabels bool) error {
	low, high := panel.Y.Min, panel.Y.Max
	for _, e := range events {
		line, err := plotter.NewLine(plotter.XYs{{X: e.Second, Y: low}, {X: e.Second, Y: high}})
		if err != nil {
			return err
		}
		line.Color, line.Dashes = color.Gray{120}, plotutil.Dashes(2)
		panel.Add(line)
		if hasLabels {
			label, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{{X: e.Second, Y: 0.93 * high}}, Labels: []string{" " + e.Label}})
			if err != nil {
				return err
			}
			panel.Add(label)
		}
	}
	return nil
}

func buildScalingCurve(f figure, directory string) ([]*plot.Plot, error) {
	var curves []series
	var ticks plot.ConstantTicks
	var allPoints plotter.XYs
	for _, label := range slices.Sorted(maps.Keys(f.Curves)) {
		curve := series{label: label}
		for _, name := range f.Curves[label] {
			reports, err := readValues[report](filepath.Join(directory, name))
			if err != nil {
				return nil, err
			}
			r := reports[0]
			curve.points = append(curve.points, plotter.XY{X: r.ServerCount, Y: r.ServerCPUPerTask})
			ticks = append(ticks, plot.Tick{Value: r.ServerCount, Label: strconv.Itoa(int(r.ServerCount))})
		}
		curves, allPoints = append(curves, curve), append(allPoints, curve.points...)
	}
	if len(allPoints) == 0 {
		return nil, errors.New("the figure has neither a report nor curves")
	}
	panel, panelError := newPanel("server CPU per frame (µs)", curves...)
	markers, markerError := plotter.NewScatter(allPoints)
	if err := errors.Join(panelError, markerError); err != nil {
		return nil, err
	}
	panel.Add(markers)
	panel.X.Label.Text, panel.X.Scale, panel.X.Tick.Marker = "servers", plot.LogScale{}, ticks
	panel.Y.Min, panel.Y.Max = 0, 1.4*panel.Y.Max
	return []*plot.Plot{panel}, nil
}

// savePanels writes the panels, one below the other, as SVG.
func savePanels(panels []*plot.Plot, path string) error {
	canvas := vgsvg.New(panelWidth, panelHeight*max(vg.Length(len(panels)), 1.6))
	area := draw.New(canvas)
	area.FillPolygon(color.White, []vg.Point{area.Min, {X: area.Max.X}, area.Max, {Y: area.Max.Y}})
	rows := slices.Collect(slices.Chunk(panels, 1))
	padding := 2 * vg.Millimeter
	tiles := draw.Tiles{Rows: len(rows), Cols: 1, PadY: padding, PadTop: padding, PadLeft: padding, PadRight: 2 * padding, PadBottom: padding}
	for index, row := range plot.Align(rows, tiles, area) {
		panels[index].Draw(row[0])
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = canvas.WriteTo(file)
	return errors.Join(err, file.Close())
}
