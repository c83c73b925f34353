//! Plots the reports of `meshdrive-testbed bench --json` against the size of the fleet.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;
use serde_json::Value;

#[derive(clap::Args)]
pub struct PlotOptions {
    /// One report for each size of fleet.
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// The SVG file to write.
    #[arg(long)]
    output: PathBuf,
}

/// The label of a line, and the JSON pointer to its value in a report.
type Series = (&'static str, &'static str);

const PANELS: [(&str, [Series; 2]); 4] = [
    (
        "Save-to-read up to 1 MiB, ms",
        [("p99", "/headline/save_to_read_ms/p99"), ("p50", "/headline/save_to_read_ms/p50")],
    ),
    (
        "Payload sent by the median peer, KB/s",
        [
            ("server", "/resources/server payload sent, KB~1s/p50"),
            ("laptop", "/resources/laptop payload sent, KB~1s/p50"),
        ],
    ),
    (
        "RSS of the median peer, MB",
        [("server", "/resources/server RSS, MB/p50"), ("laptop", "/resources/laptop RSS, MB/p50")],
    ),
    (
        "CPU of the median peer, % of a core",
        [("server", "/resources/server CPU, % of a core/p50"), ("laptop", "/resources/laptop CPU, % of a core/p50")],
    ),
];
const COLORS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const IMAGE_SIZE: (u32, u32) = (960, 640);
const FONT: &str = "sans-serif";
/// Each axis extends beyond its values by this factor, which leaves room for the labels and the legend.
const AXIS_MARGIN: f64 = 1.5;

fn get_number(report: &Value, pointer: &str) -> Result<f64> {
    report
        .pointer(pointer)
        .and_then(Value::as_f64)
        .with_context(|| format!("a report has no finite number at {pointer}"))
}

/// Returns the report's number of peers, and the report.
fn read_report(path: &Path) -> Result<(f64, Value)> {
    let report = serde_json::from_slice(&std::fs::read(path)?)?;
    Ok((get_number(&report, "/options/servers")? + get_number(&report, "/options/laptops")?, report))
}

pub fn plot_reports(options: &PlotOptions) -> Result<()> {
    let read_file = |path: &PathBuf| read_report(path).with_context(|| format!("cannot read {}", path.display()));
    let mut reports: Vec<_> = options.reports.iter().map(read_file).collect::<Result<_>>()?;
    reports.sort_by(|first, second| first.0.total_cmp(&second.0));
    let image = SVGBackend::new(&options.output, IMAGE_SIZE).into_drawing_area();
    image.fill(&WHITE)?;
    for (area, (title, series)) in image.split_evenly((2, 2)).iter().zip(PANELS) {
        draw_panel(area, title, series, &reports)?;
    }
    image.present().with_context(|| format!("cannot write {}", options.output.display()))
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    title: &str,
    series: [Series; 2],
    reports: &[(f64, Value)],
) -> Result<()> {
    let mut lines = Vec::new();
    for (_, pointer) in series {
        let points = reports.iter().map(|(peer_count, report)| Ok((*peer_count, get_number(report, pointer)?)));
        lines.push(points.collect::<Result<Vec<_>>>()?);
    }
    let peer_counts: Vec<f64> = reports.iter().map(|(peer_count, _)| *peer_count).collect();
    let peer_range = peer_counts[0] / AXIS_MARGIN..peer_counts[peer_counts.len() - 1] * AXIS_MARGIN;
    let max_value = lines.iter().flatten().map(|&(_, value)| value).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, (FONT, 18))
        .margin(12)
        .x_label_area_size(40)
        .y_label_area_size(50)
        .build_cartesian_2d(peer_range.log_scale().with_key_points(peer_counts), 0.0..max_value * AXIS_MARGIN)?;
    let format_label = |value: &f64| format!("{value:.0}");
    let mut mesh = chart.configure_mesh();
    mesh.x_desc("peers").label_style((FONT, 15)).light_line_style(TRANSPARENT);
    mesh.x_label_formatter(&format_label).y_label_formatter(&format_label).draw()?;
    for (((label, _), points), color) in series.into_iter().zip(lines).zip(COLORS) {
        let draw_point = |&point: &(f64, f64)| {
            let text = Text::new(format!("{:.1}", point.1), (4, -16), (FONT, 15).into_font().color(&color));
            EmptyElement::at(point) + Circle::new((0, 0), 3, color.filled()) + text
        };
        chart.draw_series(points.iter().map(draw_point))?;
        let line = chart.draw_series(LineSeries::new(points, color.stroke_width(2)))?;
        line.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2)));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::UpperRight).label_font((FONT, 15)).background_style(WHITE).draw()?)
}
