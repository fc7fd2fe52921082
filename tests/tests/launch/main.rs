//! Starting a job: launch lines, batch systems, ssh, and what is refused.

mod getting_started;
mod launch_lines;
mod launching;
mod notice;
mod one_node_jobs;
mod planning;
mod refusals;
mod security;
mod slurm;
mod slurm_chains;
mod slurm_state;
mod ssh;
mod starting;
