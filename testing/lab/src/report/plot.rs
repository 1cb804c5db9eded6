//! Figures over time with the faults shaded, as SVG that stands alone or sits in a page.

use std::ops::Range;

use super::Report;
use super::escape::escape;
use super::table::count;
use crate::measure::{Figure, PlayedFault, Window};
use crate::scenario::Effect;

const WIDTH: f64 = 1000.0;
const LEFT: f64 = 84.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 62.0;
const BELOW: f64 = 32.0;
/// The room above the highest finite value, for the faults' names.
const HEADROOM: f64 = 24.0;
/// Roughly, at the size of the labels.
const LETTER_WIDTH: f64 = 6.8;
const QUIET: &str = "#5c6773";
const REPLICA_FAULT: &str = "#e03131";
const LINK_FAULT: &str = "#f2a900";

pub struct Plot<'r> {
    pub title: String,
    /// In seconds.
    pub span: Range<f64>,
    pub height: f64,
    pub scale: Scale,
    /// Each with its label.
    pub faults: Vec<(&'r PlayedFault, String)>,
    pub series: Vec<Series>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scale {
    /// Logarithmic, in milliseconds, with the top edge for "no answer".
    Waits,
    Rates,
}

pub struct Series {
    label: String,
    colour: &'static str,
    filled: bool,
    /// A value for each span of seconds. NaN breaks the line.
    steps: Vec<(Range<f64>, f64)>,
}

impl Series {
    pub fn new(label: &str, colour: &'static str, report: &Report, value: impl Fn(&Window) -> f64) -> Series {
        let steps = report.measures.timeline.iter().map(|window| (window.from_s..window.to_s, value(window)));
        Series { label: label.into(), colour, filled: false, steps: steps.collect() }
    }

    pub fn waits(label: &str, colour: &'static str, report: &Report, value: fn(&Window) -> Figure) -> Series {
        Series::new(label, colour, report, |window| if window.sent == 0 { f64::NAN } else { value(window).0 })
    }

    pub fn floor(report: &Report) -> Series {
        Series::waits("floor, p99", "#8a94a0", report, |window| window.p99_floor_ms).filled()
    }

    pub fn filled(self) -> Series {
        Series { filled: true, ..self }
    }
}

impl Plot<'_> {
    pub fn svg(&self) -> String {
        let (ticks, height, title) = (self.ticks(), self.height, escape(&self.title));
        let mut parts = vec![
            format!(r#"<rect width="{WIDTH}" height="{height}" rx="8" fill="white"/>"#),
            format!(
                r##"<text x="16" y="26" font-size="15" font-weight="600" fill="#1c232b">{title}</text>"##
            ),
            self.legend(),
            self.axes(&ticks),
            self.bands(),
        ];
        parts.extend(self.series.iter().map(|series| self.trace(series, &ticks)));
        format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {height}\" role=\"img\" \
             font-family=\"system-ui, sans-serif\" font-size=\"12\">\n{}\n</svg>\n",
            parts.join("\n")
        )
    }

    fn bottom(&self) -> f64 {
        self.height - BELOW
    }

    fn overlaps(&self, span: &Range<f64>) -> bool {
        span.start < self.span.end && self.span.start < span.end
    }

    fn values(&self) -> impl Iterator<Item = f64> {
        let steps = self.series.iter().flat_map(|series| &series.steps);
        steps.filter(|(span, _)| self.overlaps(span)).map(|(_, value)| *value)
    }

    /// Ascending round values, at least two, that enclose every finite one.
    fn ticks(&self) -> Vec<f64> {
        let finite = || self.values().filter(|value| value.is_finite());
        let high = finite().fold(1.0, f64::max);
        if self.scale == Scale::Rates {
            let step = round_numbers().find(|step| step * 4.0 >= high).unwrap_or(high);
            return (0..=(high / step).ceil() as u32).map(|index| f64::from(index) * step).collect();
        }
        let low = finite().fold(high, f64::min);
        let first = round_numbers().take_while(|tick| *tick < low).count().saturating_sub(1);
        let last = round_numbers().take_while(|tick| *tick < high).count().max(first + 1);
        round_numbers().take(last + 1).skip(first).collect()
    }

    fn x(&self, second: f64) -> f64 {
        let Range { start, end } = self.span;
        LEFT + (RIGHT - LEFT) * (second.clamp(start, end) - start) / (end - start)
    }

    fn y(&self, value: f64, ticks: &[f64]) -> f64 {
        let scaled = |value: f64| if self.scale == Scale::Waits { value.ln() } else { value };
        let (low, high) = (scaled(ticks[0]), scaled(ticks[ticks.len() - 1]));
        let room = self.bottom() - TOP - if self.scale == Scale::Waits { HEADROOM } else { 0.0 };
        (self.bottom() - room * (scaled(value) - low) / (high - low)).clamp(TOP, self.bottom())
    }

    fn axes(&self, ticks: &[f64]) -> String {
        let label = |tick: f64| match self.scale {
            Scale::Rates => count(tick),
            Scale::Waits if tick < 1000.0 => format!("{tick} ms"),
            Scale::Waits => format!("{} s", tick / 1000.0),
        };
        let mut levels: Vec<(f64, String)> =
            ticks.iter().map(|&tick| (self.y(tick, ticks), label(tick))).collect();
        if self.values().any(f64::is_infinite) {
            levels.push((TOP, "no answer".into()));
        }
        let mut svg = String::new();
        for (y, label) in levels {
            svg += &format!(r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#e6e9ed"/>"##);
            svg += &text(LEFT - 8.0, y + 4.0, "end", QUIET, &label);
        }
        let Range { start, end } = self.span;
        let step = round_numbers().find(|step| step * 12.0 >= end - start).unwrap_or(end);
        for index in (start / step).ceil() as u32..=(end / step) as u32 {
            let second = f64::from(index) * step;
            svg += &text(self.x(second), self.bottom() + 19.0, "middle", QUIET, &format!("{second} s"));
        }
        svg
    }

    fn shown_faults(&self) -> impl Iterator<Item = &(&PlayedFault, String)> {
        self.faults.iter().filter(|(fault, _)| self.overlaps(&(fault.from_s..fault.to_s)))
    }

    /// A fault's name is written where there is room for it; all have it as a tooltip.
    fn bands(&self) -> String {
        let (mut svg, mut labelled_to) = (String::new(), 0.0);
        for (fault, label) in self.shown_faults() {
            let (x, colour) = (self.x(fault.from_s), colour_of(fault));
            let (width, height) = ((self.x(fault.to_s) - x).max(1.0), self.bottom() - TOP);
            svg += &format!(r#"<rect x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}" "#);
            svg += &format!(r#"fill="{colour}" opacity="0.1"><title>{}</title></rect>"#, escape(label));
            let label_width = LETTER_WIDTH * label.chars().count() as f64;
            let fits = x >= labelled_to && label_width < width + 30.0 && x + label_width < WIDTH;
            if self.scale == Scale::Waits && fits {
                svg += &text(x + 4.0, TOP + 16.0, "start", "#8a3b12", label);
                labelled_to = x + label_width;
            }
        }
        svg
    }

    fn trace(&self, series: &Series, ticks: &[f64]) -> String {
        let steps: Vec<_> = series.steps.iter().filter(|(span, _)| self.overlaps(span)).collect();
        let mut path = String::new();
        for run in steps.split(|(_, value)| value.is_nan()).filter(|run| !run.is_empty()) {
            let point =
                |second: f64, value: f64| format!("{:.1} {:.1}", self.x(second), self.y(value, ticks));
            let ((first, first_value), (last, last_value)) = (run[0], run[run.len() - 1]);
            path += &format!("M{}", point(first.start, *first_value));
            for (span, value) in run {
                path += &format!("L{}", point(span.start.midpoint(span.end), *value));
            }
            path += &format!("L{}", point(last.end, *last_value));
            if series.filled {
                path += &format!("V{}H{:.1}Z", self.bottom(), self.x(first.start));
            }
        }
        let colour = series.colour;
        let paint = match series.filled {
            true => format!(r#"fill="{colour}" opacity="0.28""#),
            false => format!(r#"fill="none" stroke="{colour}" stroke-width="1.7" stroke-linejoin="round""#),
        };
        format!(r#"<path d="{path}" {paint} pointer-events="none"/>"#)
    }

    fn legend(&self) -> String {
        let mut keys: Vec<_> =
            self.series.iter().map(|series| (&*series.label, series.colour, series.filled)).collect();
        keys.sort_by_key(|(_, _, filled)| *filled);
        for (label, colour) in [("replica fault", REPLICA_FAULT), ("link fault", LINK_FAULT)] {
            if self.scale == Scale::Waits && self.shown_faults().any(|(fault, _)| colour_of(fault) == colour)
            {
                keys.push((label, colour, true));
            }
        }
        let (mut svg, mut x) = (String::new(), LEFT);
        for (label, colour, filled) in keys {
            let paint = if filled { r#"stroke-width="12" opacity="0.28""# } else { r#"stroke-width="3""# };
            svg += &format!(r#"<path d="M{x:.1} 46h14" stroke="{colour}" {paint}/>"#);
            svg += &text(x + 19.0, 50.0, "start", QUIET, label);
            x += 36.0 + LETTER_WIDTH * label.chars().count() as f64;
        }
        svg
    }
}

fn colour_of(fault: &PlayedFault) -> &'static str {
    match fault.effect {
        Effect::Cut
        | Effect::Delay { .. }
        | Effect::Loss { .. }
        | Effect::Throttle { .. }
        | Effect::Mtu { .. }
        | Effect::Police { .. } => LINK_FAULT,
        _ => REPLICA_FAULT,
    }
}

/// 1, 2, 5, 10, 20 and so on.
fn round_numbers() -> impl Iterator<Item = f64> {
    (0..12).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10_f64.powi(power)))
}

fn text(x: f64, y: f64, anchor: &str, colour: &str, words: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}" fill="{colour}">{}</text>"#, escape(words))
}
