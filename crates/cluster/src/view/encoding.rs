//! A view is encoded as the fields of level 15, and then those that its own level has added.

use std::fmt;

use glockworks_net::LEVEL_OF_0_7;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::View;

#[derive(Serialize)]
struct FirstFieldsOf<'a>(#[serde(serialize_with = "View::serialize")] &'a View);

#[derive(Deserialize)]
struct FirstFields(#[serde(deserialize_with = "View::deserialize")] View);

impl Serialize for View {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.level >= LEVEL_OF_0_7 {
            true => (FirstFieldsOf(self), (&self.stages, &self.laggards)).serialize(serializer),
            false => (FirstFieldsOf(self),).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for View {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = View;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a view")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<View, A::Error> {
        let missing = |count| A::Error::invalid_length(count, &self);
        let FirstFields(mut view) = parts.next_element()?.ok_or_else(|| missing(0))?;
        if view.level >= LEVEL_OF_0_7 {
            (view.stages, view.laggards) = parts.next_element()?.ok_or_else(|| missing(1))?;
        }
        Ok(view)
    }
}
