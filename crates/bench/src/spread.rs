//! A figure measured several times.

use serde::Serialize;
use serde::ser::SerializeStruct;

#[derive(Default)]
pub(crate) struct Spread(Vec<f64>);

impl Spread {
    pub(crate) fn add(&mut self, sample: f64) {
        self.0.insert(self.0.partition_point(|&other| other < sample), sample);
    }

    pub(crate) fn median(&self) -> f64 {
        self.0[(self.0.len() - 1) / 2].midpoint(self.0[self.0.len() / 2])
    }

    pub(crate) fn least(&self) -> f64 {
        self.0[0]
    }

    pub(crate) fn most(&self) -> f64 {
        self.0[self.0.len() - 1]
    }

    /// The columns of [`Self::row`].
    pub(crate) fn heading() -> String {
        format!("{:46}{:>9}{:>9}{:>9}{:>9}", "", "median", "least", "most", "samples")
    }

    pub(crate) fn row(&self, label: &str, decimals: usize) -> String {
        let [median, least, most] = [self.median(), self.least(), self.most()];
        format!("{label:46}{median:9.decimals$}{least:9.decimals$}{most:9.decimals$}{:9}", self.0.len())
    }
}

impl Serialize for Spread {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut spread = serializer.serialize_struct("Spread", 4)?;
        spread.serialize_field("median", &self.median())?;
        spread.serialize_field("least", &self.least())?;
        spread.serialize_field("most", &self.most())?;
        spread.serialize_field("samples", &self.0)?;
        spread.end()
    }
}
