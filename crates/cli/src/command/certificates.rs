//! `waypoint cluster rotate-certificates`: replaces the authority, and every node's certificate and key.

use waypoint_config::Cluster;

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output::note;

const RESTART: &str =
    "and restart the nodes one at a time, with `waypoint status --wait-healthy` between";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Step {
    /// Make a new authority, and trust it beside the old one
    Begin,
    /// Give every node a certificate from the new authority
    Switch,
    /// Stop trusting the old authority
    Finish,
}

impl Step {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let cluster = Cluster::open(named.required_directory()?)?;
        let _turn = cluster.lock_credentials()?;
        note(&match self {
            Step::Begin => {
                cluster.begin_rotation()?;
                format!(
                    "give credentials/ca.pem to every node and client, {RESTART}. Then run the step `switch`"
                )
            }
            Step::Switch => {
                cluster.switch_authority()?;
                format!(
                    "give each node its credentials/nK.pem, {RESTART}. Then run the step `finish`"
                )
            }
            Step::Finish => {
                cluster.finish_rotation()?;
                format!("give credentials/ca.pem to every node and client, {RESTART}")
            }
        });
        Ok(())
    }
}
