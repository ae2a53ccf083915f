use std::time::Duration;

use waypoint_place::Moment;

#[derive(Default)]
pub struct Gate {
    pub gap: Duration,
    pub phase: Option<u64>,
    opens_at: Moment,
    is_holding: bool,
}

impl Gate {
    pub fn may_go(&mut self, now: Moment) -> bool {
        self.is_holding = now < self.opens_at;
        !self.is_holding
    }

    pub fn note_gone(&mut self, now: crate::now::Now) {
        let gap = self.gap.as_micros() as u64;
        let late = self.phase.filter(|_| gap > 0).map_or(0, |it| now.wall_clock.0.wrapping_sub(it) % gap);
        self.opens_at = now.moment + Duration::from_micros(gap - late);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.is_holding.then_some(self.opens_at)
    }
}
