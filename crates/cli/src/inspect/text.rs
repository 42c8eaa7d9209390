//! Tables and times, for people.

use std::time::Duration;

/// The heading's line, and one for each row. A heading that starts with `>` aligns to the right.
pub fn table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) -> Vec<String> {
    let titles = heading.map(|title| title.trim_start_matches('>').to_owned());
    let rows: Vec<_> = std::iter::once(titles).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).zip(heading).map(|((cell, width), title)| {
            if title.starts_with('>') {
                format!("{cell:>width$}  ")
            } else {
                format!("{cell:width$}  ")
            }
        });
        printable(cells.collect::<String>().trim_end())
    };
    rows.iter().map(line).collect()
}

/// Any user can name a file or a process, and must not get to drive the operator's terminal.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, "?")
}

/// Different names stay different: a byte that is not UTF-8 becomes U+FFFD and two hexadecimal digits,
/// and so does each byte of a U+FFFD that was there.
pub fn spelled(name: &[u8]) -> String {
    let marked =
        |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("\u{fffd}{it:02x}")));
    let mark = marked("\u{fffd}".as_bytes());
    name.utf8_chunks()
        .map(|it| it.valid().replace('\u{fffd}', &mark) + &marked(it.invalid()))
        .collect()
}

pub fn milliseconds(time: Duration) -> u64 {
    time.as_millis() as u64
}

pub fn span(milliseconds: u64) -> String {
    match milliseconds {
        0..1_000 => format!("{milliseconds} ms"),
        1_000..100_000 => format!("{:.1} s", milliseconds as f64 / 1e3),
        100_000..6_000_000 => format!("{} min", milliseconds / 60_000),
        _ => format!("{:.1} h", milliseconds as f64 / 3.6e6),
    }
}

/// Puts node-2 before node-10.
pub fn natural_order(name: &str) -> (usize, String) {
    (name.len(), name.to_owned())
}
