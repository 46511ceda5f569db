//! SVG plots of reports.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use plotters::coord::ranged1d::{Ranged, ValueFormatter};
use plotters::prelude::*;

use super::Report;
use crate::workload::read_text_file;

/// A palette that readers with colour vision deficiency can tell apart.
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

/// What a plot shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlotKind {
    /// Latency of short messages against the offered load, one point per report
    Load,
    /// Latency by message size, from each file's last report
    Size,
}

/// The reports behind one line of a plot.
#[derive(Clone, Debug)]
pub struct PlotSeries {
    label: String,
    reports: Vec<Report>,
}

/// A position on the horizontal axis, with the median and the 99th percentile there.
type Point = (f64, [f64; 2]);

impl PlotSeries {
    /// Reads consecutive JSON reports. The label is the file's name without its extension.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = read_text_file(path)?;
        let reports: Vec<Report> = (serde_json::Deserializer::from_str(&text).into_iter())
            .try_collect()
            .with_context(|| format!("{path:?} is not the output of sim or bench with --json"))?;
        ensure!(
            !reports.is_empty(),
            "{path:?} is empty; append the output of sim or bench with --json"
        );
        let label = path
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy()
            .replace(char::is_control, " ");
        Ok(Self { label, reports })
    }

    fn list_points(&self, kind: PlotKind) -> Vec<Point> {
        match kind {
            PlotKind::Load => (self.reports.iter())
                .map(|report| (report.offered_load, report.measurements.short_latency_us))
                .map(|(load, latency)| (load, [latency.p50, latency.p99]))
                .sorted_by(|a, b| a.0.total_cmp(&b.0))
                .collect(),
            PlotKind::Size => (self.reports.last().into_iter())
                .flat_map(|report| &report.measurements.latency_by_size)
                .map(|class| (class.max_bytes.into(), [class.p50_us, class.p99_us]))
                .collect(),
        }
    }
}

/// Returns the plot as SVG. Infinite latencies are left out, and the legend counts them.
pub fn draw_plot(kind: PlotKind, series: &[PlotSeries]) -> Result<String> {
    let points: Vec<Point> = series
        .iter()
        .flat_map(|series| series.list_points(kind))
        .collect();
    let latencies = points
        .iter()
        .flat_map(|point| point.1)
        .filter(|value| value.is_normal());
    let (low, high) = latencies
        .minmax()
        .into_option()
        .context("the reports hold no finite latency to plot")?;
    let latency_range = 10_f64.powf(low.log10().floor())..high * 2.0;
    let (first, last) = points
        .iter()
        .map(|point| point.0)
        .minmax()
        .into_option()
        .unwrap_or_default();
    let mut svg = String::new();
    match kind {
        PlotKind::Load => draw_chart(
            &mut svg,
            kind,
            series,
            first - 0.02..last + 0.02,
            latency_range,
        ),
        PlotKind::Size => draw_chart(
            &mut svg,
            kind,
            series,
            (first / 1.2..last * 1.2).log_scale().base(4.0),
            latency_range,
        ),
    }?;
    Ok(svg)
}

fn draw_chart<X>(
    svg: &mut String,
    kind: PlotKind,
    series: &[PlotSeries],
    x_range: X,
    latency_range: std::ops::Range<f64>,
) -> Result<()>
where
    X: plotters::coord::ranged1d::AsRangedCoord<Value = f64>,
    X::CoordDescType: Ranged<ValueType = f64> + ValueFormatter<f64>,
{
    let area = SVGBackend::with_string(svg, (760, 460)).into_drawing_area();
    area.fill(&WHITE)?;
    let (title, x_title) = match kind {
        PlotKind::Load => ("Short messages", "offered load"),
        PlotKind::Size => ("All messages", "message size up to, bytes"),
    };
    let mut chart = ChartBuilder::on(&area)
        .caption(
            format!("{title}: p99 (solid) and p50 (dashed)"),
            ("sans-serif", 20),
        )
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(68)
        .build_cartesian_2d(x_range, latency_range.log_scale())?;
    let format_number = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
    (chart.configure_mesh())
        .label_style(("sans-serif", 15))
        .light_line_style(BLACK.mix(0.04))
        .x_desc(x_title)
        .y_desc("one-way latency, µs")
        .x_label_formatter(&format_number)
        .y_label_formatter(&format_number)
        .draw()?;
    for (series, color) in series.iter().zip(COLORS.into_iter().cycle()) {
        let points = series.list_points(kind);
        let [p50, p99]: [Vec<_>; 2] = [0, 1].map(|index| {
            let values = points.iter().map(|point| (point.0, point.1[index]));
            values.filter(|point| point.1.is_normal()).collect()
        });
        let mode = series.reports[0].mode.as_str();
        let label = match points
            .iter()
            .filter(|point| point.1[1].is_infinite())
            .count()
        {
            0 => format!("{} ({mode})", series.label),
            count => format!("{} ({mode}; p99 infinite at {count} points)", series.label),
        };
        chart.draw_series(DashedLineSeries::new(p50, 5, 4, color.into()))?;
        chart
            .draw_series(LineSeries::new(p99, color.filled().stroke_width(2)).point_size(3))?
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2)));
    }
    (chart.configure_series_labels())
        .position(SeriesLabelPosition::LowerRight)
        .label_font(("sans-serif", 15))
        .background_style(WHITE.mix(0.85))
        .draw()?;
    Ok(area.present()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Measurements, Mode, ShortLatency};

    #[test]
    fn a_plot_escapes_labels_and_counts_infinite_points() {
        let reports = [(0.5, 9.0), (0.8, 20.0), (1.5, f64::INFINITY)].map(|(offered_load, p99)| {
            let report = Report {
                mode: Mode::Simulated,
                transport: "framed".to_owned(),
                hosts: 4,
                offered_load,
                measurements: Measurements {
                    short_latency_us: ShortLatency {
                        p50: 5.0,
                        p99,
                        ..Default::default()
                    },
                    ..Default::default()
                },
                retransmitted_byte_ratio: 0.0,
                packets_per_message: 1.0,
                core_load_max_over_mean: 1.0,
                firewall: Default::default(),
                fallback_sessions: 0,
            };
            serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
        });
        let series = [PlotSeries {
            label: "<a&b>".to_owned(),
            reports: reports.into(),
        }];
        let svg = draw_plot(PlotKind::Load, &series).unwrap();
        assert!(svg.contains("&lt;a&amp;b&gt; (simulated; p99 infinite at 1 points)"));
        assert_eq!(svg.matches("<circle").count(), 2);
        assert!(draw_plot(PlotKind::Size, &series).is_err());
    }
}
