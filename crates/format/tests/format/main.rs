//! The format, tested through its public interface.

mod making;
