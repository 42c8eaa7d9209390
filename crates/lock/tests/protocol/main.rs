//! The real clients and masters, joined by wires that deliver only when a test says so.

mod blame;
mod claims;
mod fuzz;
mod heat;
mod model;
mod node;
mod races;
mod records;
mod remastering;
mod rig;
mod rounds;
mod values;
mod waiting;
