//! The table: a row for each figure, with its spread, its bar and a verdict.

use crate::spread::Spread;
use serde::Serialize;
use serde_json::json;
use std::fmt;

pub(crate) const HEADING: &str = "                                                           median    least     most  samples   must    aim";

#[derive(Default)]
pub(crate) struct Report(Vec<Row>);

pub(crate) struct Row {
    /// Its key in the JSON.
    name: String,
    label: String,
    pub(crate) spread: Spread,
    judged: Option<(Bar, Verdict)>,
    /// Lines that are printed below it.
    pub(crate) details: Vec<String>,
}

/// What a figure must reach, and what it aims for. Better lies in the direction from the one to the other.
#[derive(Clone, Copy)]
pub(crate) struct Bar {
    pub(crate) must: f64,
    pub(crate) aim: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    /// It reaches the aim as well.
    Aim,
    Pass,
    Miss,
    /// This machine is too noisy to tell.
    Void,
}

impl Report {
    pub(crate) fn rows(&self) -> &[Row] {
        &self.0
    }

    pub(crate) fn add(
        &mut self,
        name: impl Into<String>,
        label: impl Into<String>,
        samples: impl IntoIterator<Item = f64>,
    ) -> &mut Row {
        let spread = samples.into_iter().collect();
        self.0.push_mut(Row {
            name: name.into(),
            label: label.into(),
            spread,
            judged: None,
            details: Vec::new(),
        })
    }
}

impl Row {
    pub(crate) fn judge_median(&mut self, bar: Bar) {
        self.judge(bar, bar.verdict(self.spread.median()));
    }

    pub(crate) fn judge_most(&mut self, bar: Bar) {
        self.judge(bar, bar.verdict(self.spread.most()));
    }

    pub(crate) fn judge(&mut self, bar: Bar, verdict: Verdict) {
        self.judged = Some((bar, verdict));
    }
}

impl Bar {
    pub(crate) fn verdict(self, figure: f64) -> Verdict {
        let reaches = |mark| if self.aim <= self.must { figure <= mark } else { figure >= mark };
        match [self.must, self.aim].map(reaches) {
            [false, _] => Verdict::Miss,
            [true, false] => Verdict::Pass,
            [true, true] => Verdict::Aim,
        }
    }
}

impl Verdict {
    fn word(self) -> &'static str {
        match self {
            Self::Aim => "aim",
            Self::Pass => "pass",
            Self::Miss => "miss",
            Self::Void => "void",
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { label, spread, judged, .. } = self;
        let [median, least, most] = [spread.median(), spread.least(), spread.most()];
        write!(formatter, "{label:56}{median:9.2}{least:9.2}{most:9.2}{:9}", spread.samples().len())?;
        judged.map_or(Ok(()), |(Bar { must, aim }, verdict)| {
            write!(formatter, "{must:7}{aim:7}  {}", verdict.word())
        })?;
        self.details.iter().try_for_each(|line| write!(formatter, "\n    {line}"))
    }
}

impl Serialize for Report {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|Row { name, spread, judged, .. }| {
            let mut row = json!({
                "median": spread.median(), "least": spread.least(), "most": spread.most(),
                "samples": spread.samples(),
            });
            if let Some((bar, verdict)) = judged {
                (row["must"], row["aim"]) = (bar.must.into(), bar.aim.into());
                row["verdict"] = verdict.word().into();
            }
            (name, row)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    #[test]
    fn a_bar_knows_whether_more_or_less_is_better() {
        let (latency, bandwidth) = (Bar { must: 1.5, aim: 1.0 }, Bar { must: 0.9, aim: 1.0 });
        assert_eq!([0.8, 1.2, 1.6, f64::NAN].map(|ratio| latency.verdict(ratio)), [Aim, Pass, Miss, Miss]);
        assert_eq!([0.8, 0.95, 1.2].map(|ratio| bandwidth.verdict(ratio)), [Miss, Pass, Aim]);
    }
}
