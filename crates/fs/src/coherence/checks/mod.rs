//! The real rules for spans and zones, over real clients and a real master, in every order of events.

mod search;
mod spans;
mod zones;
