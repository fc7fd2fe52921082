//! One line of a job's event file.

use serde_json::Value;
use std::fmt;
use std::ops::Index;

/// Any field is at hand as `event["channel_bytes"]`.
#[derive(Clone, PartialEq)]
pub struct Event(Value);

impl Event {
    /// Leaves out a last line that is still being written.
    pub fn parse_all(text: &str) -> Vec<Self> {
        let parse =
            |line| serde_json::from_str(line).unwrap_or_else(|error| panic!("event {line:?}: {error}"));
        text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(parse).map(Self).collect()
    }

    pub fn is(&self, kind: &str) -> bool {
        self["event"] == kind
    }

    /// `None` in a restore from the beginning, which compares as older than any snapshot.
    pub fn snapshot(&self) -> Option<u64> {
        self["snapshot"].as_u64()
    }

    pub fn node(&self) -> String {
        self.text("node").to_owned()
    }

    pub fn text(&self, field: &str) -> &str {
        self[field].as_str().unwrap_or_else(|| panic!("no text {field} in {self:?}"))
    }

    pub fn number(&self, field: &str) -> u64 {
        self[field].as_u64().unwrap_or_else(|| panic!("no whole number {field} in {self:?}"))
    }
}

impl Index<&str> for Event {
    type Output = Value;

    fn index(&self, field: &str) -> &Value {
        &self.0[field]
    }
}

impl fmt::Debug for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}
