package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"image/color"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
)

// minPlottedMs keeps a second without samples on a logarithmic axis.
const minPlottedMs = 0.5

// series is a report and its name in the legend.
type series struct {
	label  string
	report bench.Report
}

var charts = map[string]func(*plot.Plot, []series) error{
	"timeline":   drawTimeline,
	"throughput": drawThroughput,
	"latency":    drawLatency,
}

func newPlotCommand() *cobra.Command {
	var title string
	command := &cobra.Command{
		Use:   "plot timeline|throughput|latency OUTPUT.svg LABEL=REPORT.json...",
		Short: "Plot p99 over time with each event's gap, rate over time, or p99 against rate",
		Args:  cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return plotReports(arguments[0], title, arguments[1], arguments[2:])
		},
	}
	command.Flags().StringVar(&title, "title", "", "title of the chart")
	return command
}

func plotReports(chartName, title, outputPath string, inputs []string) error {
	drawChart, isKnown := charts[chartName]
	if !isKnown {
		return fmt.Errorf("chart=%q: expected timeline, throughput or latency", chartName)
	}
	allSeries := make([]series, len(inputs))
	for index, input := range inputs {
		label, path, _ := strings.Cut(input, "=")
		contents, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(contents, &allSeries[index].report)
		}
		if err != nil {
			return fmt.Errorf("read LABEL=REPORT argument %q: %w", input, err)
		}
		if len(allSeries[index].report.Runs) == 0 {
			return fmt.Errorf("report=%s has no runs", path)
		}
		allSeries[index].label = label
	}
	plot.DefaultFont.Variant = "Sans"
	chart := plot.New()
	chart.Title.Text, chart.Legend.Top = title, true
	chart.Add(&plotter.Grid{Horizontal: draw.LineStyle{Color: color.Gray{Y: 220}, Width: vg.Points(0.5)}})
	if err := drawChart(chart, allSeries); err != nil {
		return err
	}
	return chart.Save(24*vg.Centimeter, 11*vg.Centimeter, outputPath)
}

func useLogarithmicScale(axis *plot.Axis, label string) {
	axis.Label.Text, axis.Scale, axis.Tick.Marker = label, plot.LogScale{}, plot.LogTicks{Prec: -1}
}

// addTimeSeries draws one line per series, from the seconds of its last run.
func addTimeSeries(chart *plot.Plot, allSeries []series, getValue func(load.Second) float64) error {
	chart.X.Label.Text = "seconds"
	for index, series := range allSeries {
		var points plotter.XYs
		for offset, second := range series.report.Runs[len(series.report.Runs)-1].Series {
			points = append(points, plotter.XY{X: float64(offset), Y: getValue(second)})
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return err
		}
		line.Color = plotutil.DarkColors[(index+2)%len(plotutil.DarkColors)]
		chart.Add(line)
		chart.Legend.Add(series.label, line)
	}
	return nil
}

func drawTimeline(chart *plot.Plot, allSeries []series) error {
	useLogarithmicScale(&chart.Y, "p99 of each second, and write gaps (ms)")
	if err := addTimeSeries(chart, allSeries, func(second load.Second) float64 { return max(second.P99Ms, minPlottedMs) }); err != nil {
		return err
	}
	run := allSeries[0].report.Runs[len(allSeries[0].report.Runs)-1]
	for index, kind := range append([]bench.EventKind{bench.EventSwitchover, bench.EventUnplanned}, bench.FaultKinds...) {
		var points plotter.XYs
		for _, event := range run.Events {
			if event.Kind == kind {
				points = append(points, plotter.XY{X: event.Time.Sub(run.Start).Seconds(), Y: max(event.GapMs, minPlottedMs)})
			}
		}
		if len(points) == 0 {
			continue
		}
		scatter, err := plotter.NewScatter(points)
		if err != nil {
			return err
		}
		scatter.GlyphStyle = draw.GlyphStyle{Color: color.Black, Radius: vg.Points(3.5), Shape: plotutil.Shape(index)}
		chart.Add(scatter)
		chart.Legend.Add(string(kind), scatter)
	}
	chart.X.Max *= 1.15 // Room for the legend.
	chart.Y.Min, chart.Y.Max = 1, max(2*chart.Y.Max, 10*load.TargetP99Ms)
	return nil
}

func drawThroughput(chart *plot.Plot, allSeries []series) error {
	err := addTimeSeries(chart, allSeries, func(second load.Second) float64 { return float64(second.AcknowledgedCount) })
	chart.Y.Label.Text, chart.Y.Min, chart.Y.Max = "payments per second", 0, 1.2*chart.Y.Max
	return err
}

func drawLatency(chart *plot.Plot, allSeries []series) error {
	useLogarithmicScale(&chart.X, "offered payments per second")
	useLogarithmicScale(&chart.Y, "p99 (ms)")
	var lines []any
	for _, series := range allSeries {
		var points plotter.XYs
		for _, run := range series.report.Runs {
			if run.OfferedRate > 0 {
				points = append(points, plotter.XY{X: run.OfferedRate, Y: max(run.Latency.P99Ms, minPlottedMs)})
			}
		}
		if len(points) == 0 {
			return fmt.Errorf("report of label=%s has no open-loop run", series.label)
		}
		slices.SortFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
		lines = append(lines, series.label, points)
	}
	err := plotutil.AddLinePoints(chart, lines...)
	chart.Legend.Top = false
	chart.Y.Min, chart.Y.Max = 1, max(chart.Y.Max, 10*load.TargetP99Ms)
	chart.X.Min, chart.X.Max = chart.X.Min/1.5, chart.X.Max*1.5
	return err
}
