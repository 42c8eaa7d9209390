//! The format, tested through its public interface.

mod checking;
mod claiming;
mod features;
mod fuzz;
mod groups;
mod growing;
mod hostile;
mod interrupted;
mod items;
mod journals;
mod making;
mod repairing;
mod trees;
mod upgrading;
mod volume;
