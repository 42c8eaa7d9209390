//! Waits over time, on a logarithmic scale, with the faults marked: for a terminal, and as SVG.

use super::faults::Fault;

/// The scale, from the bottom up. Each line is ten times the one below.
const DECADES: [&str; 5] = ["1 ms", "10 ms", "100 ms", "1 s", "10 s+"];

const COLUMNS: usize = 60;
const ROWS_PER_DECADE: usize = 3;

const POINTS: usize = 120;
const WIDTH: f64 = 760.0;
const HEIGHT: f64 = 270.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 44.0;
const BOTTOM: f64 = HEIGHT - 30.0;

pub struct Plot<'a> {
    /// When each task was due, and how long it took.
    pub waits_ns: &'a [(u64, u64)],
    pub seconds: f64,
    pub faults: &'a [Fault],
}

/// Of the tasks that were due in one slice of time, as heights from 0 to 1.
#[derive(Clone, Copy)]
struct Slice {
    median: f64,
    worst: f64,
}

type Series = fn(&Slice) -> f64;

fn height(wait_ns: u64) -> f64 {
    ((wait_ns as f64 / 1e6).log10() / (DECADES.len() - 1) as f64).clamp(0.0, 1.0)
}

impl Plot<'_> {
    fn place(&self, time: f64, places: usize) -> usize {
        ((time / self.seconds * places as f64) as usize).min(places - 1)
    }

    fn slices(&self, count: usize) -> Vec<Option<Slice>> {
        let mut slices = vec![Vec::new(); count];
        for &(due_ns, wait_ns) in self.waits_ns {
            slices[self.place(due_ns as f64 / 1e9, count)].push(wait_ns);
        }
        let summary = |mut waits: Vec<u64>| {
            waits.sort_unstable();
            Some(Slice { worst: height(*waits.last()?), median: height(waits[waits.len() / 2]) })
        };
        slices.into_iter().map(summary).collect()
    }

    pub fn as_text(&self) -> String {
        let (slices, rows) = (self.slices(COLUMNS), (DECADES.len() - 1) * ROWS_PER_DECADE);
        let mut text = String::new();
        for row in (0..=rows).rev() {
            let reaches = |height: f64| (height * rows as f64).round() as usize >= row;
            let cells = slices.iter().map(|slice| match slice {
                Some(slice) if reaches(slice.median) => '█',
                Some(slice) if reaches(slice.worst) => '░',
                _ => ' ',
            });
            let label =
                if row % ROWS_PER_DECADE == 0 { DECADES[row / ROWS_PER_DECADE] } else { "" };
            text += &format!("{label:>8} │{}\n", cells.collect::<String>().trim_end());
        }
        let (mut axis, mut labels) = (['─'; COLUMNS], String::new());
        for Fault { victim, killed_at, .. } in self.faults {
            let column = self.place(*killed_at, COLUMNS);
            axis[column] = '▲';
            labels = format!("{labels:column$}{victim} killed ");
        }
        text += &format!("{:>8} └{} {} s\n", "0 s", String::from_iter(axis), self.seconds);
        text + &format!("{:10}{}\n{:10}█ median   ░ worst\n", "", labels.trim_end(), "")
    }

    pub fn as_svg(&self, title: &str) -> String {
        let x = |time: f64| LEFT + (RIGHT - LEFT) * (time / self.seconds).min(1.0);
        let y = |height: f64| BOTTOM - (BOTTOM - TOP) * height;
        let label = |x: f64, y: f64, style: &str, text: &str| {
            format!(r#"<text x="{x:.0}" y="{y:.0}" {style}>{text}</text>"#)
        };
        let mut parts = vec![
            format!(
                r##"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" width="{WIDTH}" font-family="sans-serif" font-size="12" fill="#444">"##
            ),
            r##"<rect width="100%" height="100%" rx="6" fill="#fff"/>"##.to_owned(),
            label(LEFT, 24.0, r#"font-size="13" font-weight="bold""#, title),
        ];
        for (decade, name) in DECADES.iter().enumerate() {
            let y = y(decade as f64 / (DECADES.len() - 1) as f64);
            parts.push(format!(r##"<path d="M{LEFT} {y:.0}H{RIGHT}" stroke="#ddd"/>"##));
            parts.push(label(LEFT - 8.0, y + 4.0, r#"text-anchor="end""#, name));
        }
        for time in (0..=6).map(|tick| (self.seconds * f64::from(tick) / 6.0).round()) {
            parts.push(label(
                x(time),
                BOTTOM + 18.0,
                r#"text-anchor="middle""#,
                &format!("{time} s"),
            ));
        }
        for &Fault { victim, killed_at, recovered_at } in self.faults {
            let (from, to) = (x(killed_at), x(recovered_at));
            parts.push(format!(
                r##"<path d="M{from:.1} {TOP}H{to:.1}V{BOTTOM}H{from:.1}z" fill="#c33" opacity=".13"/><path d="M{from:.1} {TOP}V{BOTTOM}" stroke="#c33"/>"##
            ));
            let took = format!("recovered in {:.1} s", recovered_at - killed_at);
            parts.push(label(
                to + 6.0,
                TOP + 15.0,
                r##"fill="#b22""##,
                &format!("kill -9 {victim}"),
            ));
            parts.push(label(to + 6.0, TOP + 30.0, r##"fill="#b22""##, &took));
        }
        let slices = self.slices(POINTS);
        let series: [(_, _, Series); 2] = [
            ("worst task", "#d98a1f", |slice| slice.worst),
            ("median task", "#1f63b0", |slice| slice.median),
        ];
        for (place, (name, colour, height)) in (0..).zip(series) {
            let points = slices.iter().enumerate().filter_map(|(index, slice)| {
                let time = (index as f64 + 0.5) * self.seconds / POINTS as f64;
                Some(format!("{:.0},{:.0}", x(time), y(height(slice.as_ref()?))))
            });
            parts.push(format!(
                r#"<polyline fill="none" stroke="{colour}" stroke-width="1.6" stroke-linejoin="round" points="{}"/>"#,
                points.collect::<Vec<_>>().join(" ")
            ));
            let style = format!(r#"text-anchor="end" fill="{colour}""#);
            parts.push(label(RIGHT - 90.0 * f64::from(1 - place), 24.0, &style, name));
        }
        parts.join("\n") + "\n</svg>\n"
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::Service;

    #[test]
    fn one_long_wait_stands_out_above_the_mark_of_its_fault() {
        let mut waits_ns: Vec<_> = (0..600).map(|tick| (tick * 100_000_000, 10_000_000)).collect();
        waits_ns.push((20_500_000_000, 1_000_000_000));
        let faults = [Fault { victim: Service::Node(1), killed_at: 20.2, recovered_at: 22.0 }];
        let text = Plot { waits_ns: &waits_ns, seconds: 60.0, faults: &faults }.as_text();
        let columns = |label: &str, mark: char| {
            let line = text.lines().find(|line| line.trim_start().starts_with(label)).unwrap();
            Vec::from_iter(
                (0..).zip(line.chars().skip(10)).filter(|it| it.1 == mark).map(|it| it.0),
            )
        };
        assert_eq!(columns("10 s", '░'), [0; 0]);
        assert_eq!(columns("1 s", '░'), [20]);
        assert_eq!(columns("0 s", '▲'), [20]);
        assert_eq!(columns("10 ms", '█').len(), 60);
        assert_eq!(columns("100 ms", '█').len(), 0);
    }
}
