//! The format, tested through its public interface.

mod checking;
mod groups;
mod hostile;
mod items;
mod journals;
mod making;
mod trees;
mod volume;
