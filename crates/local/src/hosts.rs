//! The hosts of a throwaway cluster that has regions.

use std::path::Path;
use std::process::Command;

use crate::error::{Error, cannot};

/// The command by which `benches/wan/run` lets the programs within it use its hosts.
const RIG_COMMAND: &str = "wan";
/// It names the host of that rig on which a program runs.
const RIG_HOST_VARIABLE: &str = "WAN_NAME";

/// Where one node runs.
#[derive(Clone, Debug)]
pub struct Host {
    pub(crate) region: String,
    pub(crate) address: String,
    name_in_rig: Option<String>,
}

impl Host {
    /// Loopback addresses, which are dealt to the regions in turn. Nothing delays the packets between them.
    pub fn on_loopback(nodes: usize, regions: usize) -> Vec<Host> {
        let host = |node: usize| Host {
            region: format!("region-{}", node % regions),
            address: format!("127.0.{}.{}", node / 250, node % 250 + 1),
            name_in_rig: None,
        };
        (0..nodes).map(host).collect()
    }

    /// The other hosts of the wide area that `benches/wan/run` has made, if this process is on one of them.
    pub fn in_rig() -> Result<Option<Vec<Host>>, Error> {
        let Ok(own) = std::env::var(RIG_HOST_VARIABLE) else { return Ok(None) };
        let listed = Command::new(RIG_COMMAND).arg("hosts").output();
        let listed = listed.map_err(cannot("list the hosts of the wide area"))?;
        let host = |line: &str| match Vec::from_iter(line.split(' '))[..] {
            [name, region, address] if name != own => Some(Host {
                region: region.to_owned(),
                address: address.to_owned(),
                name_in_rig: Some(name.to_owned()),
            }),
            _ => None,
        };
        Ok(Some(String::from_utf8_lossy(&listed.stdout).lines().filter_map(host).collect()))
    }

    /// A command that runs the binary on this host.
    pub(crate) fn command(&self, binary: &Path) -> Command {
        let Some(name) = &self.name_in_rig else { return Command::new(binary) };
        let mut command = Command::new(RIG_COMMAND);
        command.args(["on", name]).arg(binary);
        command
    }
}
