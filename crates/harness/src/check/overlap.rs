//! A reader of results that began after a launcher's first acknowledgement exits 0 only if it has an
//! outcome for everything that the launcher went on to acknowledge.

use super::changes::Changes;
use super::{Promise, Report, Span};
use crate::command::Exit;

pub fn check(
    batch: &str,
    launcher: &Exit,
    reader: &Exit,
    span: Span,
    changes: &Changes,
    report: &mut Report,
) {
    let may_hide_launches = changes.may_hide_launches(span.to_us);
    let may_fail = match launcher.stderr.contains("were refused") {
        true => changes.may_refuse_ids(span),
        false => may_hide_launches,
    };
    let has_given_up = reader.code == 1 && reader.stderr.contains("not every launcher");
    report.count("reads_beside_a_launcher", 1);
    report.count("launchers_given_up", usize::from(has_given_up));
    let is_whole =
        launcher.stdout.iter().all(|sent| reader.stdout.iter().any(|it| it["id"] == sent["id"]));
    let is_right = match reader.has_succeeded() {
        true => is_whole,
        false => has_given_up || may_hide_launches,
    };
    if !is_right || !(launcher.has_succeeded() || may_fail) {
        let detail = format!("in {batch}, `launch` gave {launcher:?}, and `results` {reader:?}");
        report.breach(Promise::ExitStatus, detail);
    }
}
