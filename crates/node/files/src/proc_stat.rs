//! Reads `/proc/PID/stat` for code that runs in ranks.

/// A field from the third on, numbered as in proc(5). The second, a name, may hold anything.
pub(crate) fn field<T: std::str::FromStr>(stat: &[u8], number: usize) -> Option<T> {
    let after_name = stat.rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(after_name).ok()?.split_ascii_whitespace().nth(number - 3)?.parse().ok()
}
