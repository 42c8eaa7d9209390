//! Switches for a trial, from `GW_X`. Some are unsafe imitations, so this must never be released.

pub(crate) fn value(name: &str) -> Option<u32> {
    static SWITCHES: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("GW_X").unwrap_or_default());
    let found = SWITCHES.split(',').find_map(|it| it.strip_prefix(name))?;
    Some(found.parse().unwrap_or(0))
}

pub(crate) fn is_on(name: &str) -> bool {
    value(name).is_some()
}
