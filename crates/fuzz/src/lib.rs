//! Seeded fuzzing on stable Rust, for the other crates' tests. `crates/fuzz/README.md` lists the targets.
//!
//! It has no feedback from coverage. It gets deep instead by starting from what is valid: real
//! blocks with their checksums mended afterwards, and messages [invented](Fuzzer::invent) from
//! their types.

mod invent;
mod mutate;
mod run;

pub use mutate::Fuzzer;
pub use run::run;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Decodes spoiled encodings of a `Message`. What passes must encode and decode to itself.
pub fn decoder<Message: Serialize + DeserializeOwned>(cases: u64) {
    run(cases, 4 << 20, |fuzzer| {
        let encode = |message: &Message| postcard::to_stdvec(message).expect("cannot encode");
        let mut bytes = encode(&fuzzer.invent());
        fuzzer.reshape(&mut bytes);
        if let Ok(message) = postcard::from_bytes(&bytes) {
            let again: Message = postcard::from_bytes(&encode(&message)).expect("cannot decode");
            assert_eq!(encode(&again), encode(&message));
        }
    });
}
