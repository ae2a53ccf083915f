//! `waypoint audit`: who changed what, as the nodes have recorded it.

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

pub fn run(named: &ClusterOption) -> Result<(), Error> {
    named.with_client(async |client| {
        let (entries, silent) = client.audit_log().await?;
        entries.iter().try_for_each(|entry| output::write(&output::json_line(entry)?))?;
        if silent.is_empty() {
            return Ok(());
        }
        let silent = silent.join(", ");
        Err(Error::Work(format!(
            "these nodes did not answer, so their records are missing: {silent}"
        )))
    })
}
