//! What a store promises, tried on real files.

mod copying;
mod crashes;
mod damage;
mod fixture;
mod keeping;
mod patches;
mod space;
