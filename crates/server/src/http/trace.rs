//! Converts a trace from the form that its home stores to the form that the API shows.

use waypoint_api as api;
use waypoint_place::{AgentId, Directory, Entry, Happening, Trace};

use super::outcomes::memory;

pub fn publish(directory: &Directory, trace: Trace) -> api::Trace {
    api::Trace {
        from: trace.from,
        notes: trace.entries.into_iter().map(|entry| note(directory, entry)).collect(),
        peak: trace.peak.map(|entry| note(directory, entry)),
    }
}

fn note(directory: &Directory, Entry { note, place, output_bytes, hops }: Entry) -> api::Note {
    let agent = match note.agent {
        AgentId::FIRST => "main".to_owned(),
        AgentId(number) => format!("{number:x}"),
    };
    let site = note.whereabouts.map(|[outermost, innermost]| api::Site {
        entry: outermost.function,
        file: innermost.file,
        line: innermost.line,
    });
    let happening = happening(directory, note.happening);
    api::Note {
        agent,
        place: directory.name(place).to_owned(),
        output_bytes,
        hops,
        site,
        happening,
    }
}

fn happening(directory: &Directory, happening: Happening) -> api::Happening {
    use api::Happening as Shown;
    match happening {
        Happening::Going { to } => Shown::Going { to },
        Happening::Sleeping { seconds } => {
            Shown::Sleeping { seconds: seconds.is_finite().then_some(seconds) }
        }
        Happening::Receiving => Shown::Receiving,
        Happening::Joining => Shown::Joining,
        Happening::Calling => Shown::Calling,
        Happening::Arrived { from } => Shown::Arrived { from: directory.name(from).to_owned() },
        Happening::Refused(reason) => Shown::Refused { reason: reason.name().to_owned() },
        Happening::Resumed => Shown::Resumed,
        Happening::Ended => Shown::Ended,
        Happening::TooLarge { image_bytes, limit_bytes, memory: report } => {
            Shown::TooLarge { image_bytes, limit_bytes, memory: memory(&report) }
        }
        Happening::Measured(report) => Shown::Measured { memory: memory(&report) },
    }
}
