//! How a launcher numbers its attempts, so that a shorter input does not pass for a repeat of a longer one.
//!
//! Places keep the highest attempt that they have seen of a launcher, in its reports or its launches, and take it for
//! replaced only if a repeat has named one at least as high. So the number's low bits count the launches that it has
//! read, and its high bits count its *rounds*: one at first, and one more each time that it hears of its replacement.

const COUNT_MAX: u32 = (1 << 24) - 1;
pub const FIRST_ROUND: u32 = COUNT_MAX + 1;

/// The attempt of a launcher that has now read this many launches.
pub fn having_read(attempt: u32, launches: u64) -> u32 {
    with_count(attempt, launches).max(attempt)
}

/// The attempt that follows one which has been replaced. Nothing replaces the very last.
pub fn next_round(attempt: u32) -> u32 {
    attempt.saturating_add(FIRST_ROUND)
}

/// The highest attempt of a namesake that a launcher replaces if it stands for this many of that one's launches.
pub fn replaced_by(noted: u32, launches: u64) -> u32 {
    // Such a launcher does not count its launches.
    if noted < FIRST_ROUND { noted } else { with_count(noted, launches).min(u32::MAX - 1) }
}

fn with_count(attempt: u32, launches: u64) -> u32 {
    (attempt & !COUNT_MAX) | launches.min(COUNT_MAX.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_replaces_only_the_round_that_it_noted_and_no_more_launches_than_its_own() {
        let noted = having_read(FIRST_ROUND, 1);
        let last = having_read(noted, 10);
        assert!(replaced_by(noted, 9) < last && last <= replaced_by(noted, 10));
        assert!(replaced_by(noted, u64::MAX) < next_round(noted));
        assert!(having_read(noted, 1 << 40) <= replaced_by(noted, 1 << 40));
        let weary = (0..300).fold(noted, |attempt, _| having_read(next_round(attempt), 1));
        assert!(replaced_by(weary, u64::MAX) < weary);
    }
}
