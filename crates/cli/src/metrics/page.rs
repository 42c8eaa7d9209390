//! Prometheus's text format. The roles own their counters, so there is no registry to keep.

use std::fmt::Display;
use std::time::Duration;

pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

#[derive(Default)]
pub struct Page(String);

/// The series of one metric.
pub struct Family<'a> {
    page: &'a mut Page,
    name: &'a str,
}

impl Page {
    /// Prometheus's convention tells the type: only a counter's name ends in `_total`.
    pub fn family<'a>(&'a mut self, name: &'a str, help: &str) -> Family<'a> {
        self.declare(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
        Family { page: self, name }
    }

    pub fn add(&mut self, name: &str, value: impl Display, help: &str) {
        self.family(name, help).add(&[], value);
    }

    /// There is one more count than there are bounds.
    pub fn histogram(
        &mut self,
        name: &str,
        bounds: impl IntoIterator<Item = Duration>,
        (counts, sum): (&[u64], Duration),
        help: &str,
    ) {
        self.declare(name, "histogram", help);
        let bounds = bounds.into_iter().map(|bound| bound.as_secs_f64().to_string());
        let mut so_far = 0;
        for (bound, count) in bounds.chain(["+Inf".to_owned()]).zip(counts) {
            so_far += count;
            self.sample(&format!("{name}_bucket"), &[("le", &bound)], so_far);
        }
        self.sample(&format!("{name}_sum"), &[], sum.as_secs_f64());
        self.sample(&format!("{name}_count"), &[], so_far);
    }

    pub fn into_text(self) -> String {
        self.0
    }

    fn declare(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
    }

    fn sample(&mut self, name: &str, labels: &[(&str, &str)], value: impl Display) {
        let label = |(label, text): &(&str, &str)| {
            let text = text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            format!("{label}=\"{text}\"")
        };
        self.0 += &match labels.iter().map(label).collect::<Vec<_>>().join(",") {
            none if none.is_empty() => format!("{name} {value}\n"),
            labels => format!("{name}{{{labels}}} {value}\n"),
        };
    }
}

impl Family<'_> {
    pub fn add(&mut self, labels: &[(&str, &str)], value: impl Display) -> &mut Self {
        self.page.sample(self.name, labels, value);
        self
    }
}
