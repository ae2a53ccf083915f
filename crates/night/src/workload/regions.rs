//! Routes over a wide area, where most hops stay in their region.

use fastrand::Rng;

use super::Workload;

const CROSSING_SHARE: f64 = 0.2;
/// A region may have no other depot, or only unlikely ones.
const DRAWS_MAX: usize = 256;

impl Workload {
    /// A hub gets its share wherever the agent is. `crossings_due` then falls below zero, and later hops make up for it.
    pub(super) fn next_depot(
        &self,
        previous: usize,
        crossings_due: &mut i32,
        random: &mut Rng,
    ) -> usize {
        let first = self.depot_after(previous, random);
        if !self.variant.wide_area || self.regions.is_empty() {
            return first;
        }
        *crossings_due += i32::from(random.f64() < CROSSING_SHARE);
        let is_hub = |depot| depot == 0 && self.variant.hub.is_some();
        let crosses = |depot: usize| self.regions[depot] != self.regions[previous];
        let draws = (0..DRAWS_MAX).map(|_| self.depot_after(previous, random));
        let mut draws = draws.take_while(|_| !is_hub(first)).filter(|depot| !is_hub(*depot));
        let depot = draws.find(|depot| crosses(*depot) == (*crossings_due > 0)).unwrap_or(first);
        *crossings_due -= i32::from(crosses(depot));
        depot
    }
}

#[cfg(test)]
mod tests {
    use crate::workload::{Shape, StateSize, Variant, Workload};

    #[test]
    fn one_hop_in_five_leaves_its_region_and_a_hub_keeps_its_share() {
        let depots = (0..600).map(|depot| format!("depot-{depot}")).collect();
        let workload = Workload::new(1, 0, depots, StateSize::Mix, Shape::Blob).unwrap();
        let workload = workload
            .vary(Variant { wide_area: true, hub: Some(0.15), ..Variant::default() })
            .in_regions((0..600).map(|depot| Some(format!("r{}", depot % 3))).collect());
        let plans = Vec::from_iter((0..3000).map(|agent| workload.plan(agent)));
        let share = |all: Vec<bool>| all.iter().filter(|it| **it).count() as f64 / all.len() as f64;
        let crossing = share(plans.iter().flat_map(|plan| workload.crossings(plan)).collect());
        let at_hub = share(plans.iter().flat_map(|it| &it.route).map(|it| it.depot == 0).collect());
        assert!((0.19..0.22).contains(&crossing), "{crossing}");
        assert!((0.14..0.16).contains(&at_hub), "{at_hub}");
    }
}
