//! `status` and `locks`: looking at a running cluster from outside. Neither waits for what is broken.

pub mod locks;
pub mod status;

const NOT_RUNNING: &str = "neither etcd nor any master answers, so the cluster is not running";

fn print_table<const COLUMNS: usize>(heading: [&str; COLUMNS], rows: Vec<[String; COLUMNS]>) {
    let rows: Vec<_> = std::iter::once(heading.map(str::to_owned)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; COLUMNS] = std::array::from_fn(width);
    for row in &rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        println!("{}", cells.collect::<String>().trim_end());
    }
}

/// Puts node-2 before node-10.
fn natural_order(name: &str) -> (usize, String) {
    (name.len(), name.to_owned())
}
