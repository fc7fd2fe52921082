//! A job's life: the commands that steer it, its end, its archive, and running it again.

mod archive;
mod commands;
mod endings;
mod going_back;
mod moving;
mod rerun;
mod suspending;
mod upgrades;
mod views;
