//! Numbers of bytes as people write them: `256M`, `1.5T`, `40 TB`.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;

const UNITS: [char; 5] = ['K', 'M', 'G', 'T', 'P'];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Size(pub u64);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("write a size as a number and a unit, such as 256M, 40G or 1.5T")]
pub struct BadSize;

fn unit_bytes(position: usize) -> u64 {
    1024 << (10 * position)
}

impl FromStr for Size {
    type Err = BadSize;

    fn from_str(text: &str) -> Result<Self, BadSize> {
        let text = text.trim().to_ascii_uppercase();
        let text = text.strip_suffix('B').unwrap_or(&text);
        let text = text.strip_suffix('I').filter(|it| it.ends_with(UNITS)).unwrap_or(text);
        let (digits, unit) = match UNITS.iter().position(|&unit| text.ends_with(unit)) {
            Some(position) => (&text[..text.len() - 1], unit_bytes(position)),
            None => (text, 1),
        };
        let digits = digits.trim_end();
        // Rust takes a plus for a sign, but people mean "this much more" by it.
        if digits.starts_with('+') {
            return Err(BadSize);
        }
        let (whole, decimals) = digits.split_once('.').filter(|_| unit > 1).unwrap_or((digits, ""));
        let count: u64 = format!("{whole}{decimals}").parse().map_err(|_| BadSize)?;
        let divisor = 10_u128.checked_pow(decimals.len() as u32).ok_or(BadSize)?;
        let bytes =
            u64::try_from(u128::from(count) * u128::from(unit) / divisor).or(Err(BadSize))?;
        // A volume's size must be in whole M, which 1.1T is not.
        Ok(Self(if unit > 1 << 20 { bytes >> 20 << 20 } else { bytes }))
    }
}

/// A size to grow to, or with a plus in front a size to grow by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    To(Size),
    By(Size),
}

impl FromStr for Growth {
    type Err = BadSize;

    fn from_str(text: &str) -> Result<Self, BadSize> {
        match text.trim().strip_prefix('+') {
            Some(more) => more.parse().map(Self::By),
            None => text.parse().map(Self::To),
        }
    }
}

impl TryFrom<String> for Size {
    type Error = BadSize;

    fn try_from(text: String) -> Result<Self, BadSize> {
        text.parse()
    }
}

/// Exact, so that it reads back as the same size.
impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fits = |&position: &usize| self.0 > 0 && self.0.is_multiple_of(unit_bytes(position));
        match (0..UNITS.len()).rev().find(fits) {
            Some(at) => write!(formatter, "{}{}", self.0 / unit_bytes(at), UNITS[at]),
            None => write!(formatter, "{}", self.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_read_back_as_they_were_written() {
        for text in ["0", "1000", "1536K", "256M", "40T", "1P"] {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), text);
        }
        assert_eq!(("40Ti".parse(), "40i".parse::<Size>()), (Ok(Size(40 << 40)), Err(BadSize)));
        assert_eq!("2gib".parse(), Ok(Size(2 << 30)));
        for (text, meant) in
            [("1.5T", "1536G"), (" 40 TB", "40T"), ("1.1G", "1126M"), ("0.5m", "512K")]
        {
            assert_eq!(text.parse::<Size>().unwrap().to_string(), meant);
        }
    }

    #[test]
    fn nonsense_and_overflow_are_refused() {
        for text in
            ["", "T", "-1G", "+1G", "1,5T", "1.5", "1.2.3G", "1 5T", ".T", "12Q", "99999999P", "1é"]
        {
            assert_eq!(text.parse::<Size>(), Err(BadSize), "{text}");
        }
    }
}
