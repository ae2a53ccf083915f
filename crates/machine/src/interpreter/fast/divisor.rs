//! Dividing by a constant with a multiplication, as compilers do. The method is Granlund and Montgomery's.

/// A number above 1.
#[derive(Clone, Copy)]
pub(super) struct Divisor {
    number: i64,
    /// 2 to the power of `64 + shift`, over the number, rounded up. Its error is too small to show in 63 bits.
    reciprocal: u64,
    shift: u32,
}

impl Divisor {
    pub(super) fn new(number: i64) -> Option<Divisor> {
        let shift = number.checked_sub(1)?.checked_ilog2()?;
        let reciprocal = (1u128 << (64 + shift)).div_ceil(number as u128).try_into().ok()?;
        Some(Divisor { number, reciprocal, shift })
    }

    /// Rounded down.
    #[inline(always)]
    pub(super) fn quotient(&self, dividend: i64) -> i64 {
        let divide = |natural: i64| {
            let product = u128::from(natural as u64) * u128::from(self.reciprocal);
            ((product >> 64) as u64).wrapping_shr(self.shift) as i64
        };
        if dividend < 0 {
            std::hint::cold_path();
            return !divide(!dividend);
        }
        divide(dividend)
    }

    #[inline(always)]
    pub(super) fn remainder(&self, dividend: i64) -> i64 {
        dividend.wrapping_sub(self.quotient(dividend).wrapping_mul(self.number))
    }
}

#[cfg(test)]
mod tests {
    use super::Divisor;

    #[test]
    fn it_agrees_with_division_at_the_multiples_where_its_error_is_greatest() {
        let near = |it: i64| (-2..=2).map(move |step| it.saturating_add(step));
        let powers = |base: i64| (0..64).map(move |power| base.saturating_pow(power));
        for number in [2, 3, 7, 10].into_iter().flat_map(powers).flat_map(near) {
            assert_eq!(Divisor::new(number).is_some(), number > 1);
            let Some(divisor) = Divisor::new(number) else { continue };
            let last = i64::MAX / number * number;
            for dividend in [0, number, -number, last, -last, i64::MAX, i64::MIN].map(near) {
                for it in dividend {
                    let expected = (it.div_euclid(number), it.rem_euclid(number));
                    assert_eq!((divisor.quotient(it), divisor.remainder(it)), expected);
                }
            }
        }
    }
}
