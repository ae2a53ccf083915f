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

/// `(x * factor + addend + y) % modulus`, as in a hash, a check digit or a random generator. The remainder comes
/// straight from the quotient's fraction (Lemire, Kaser and Kurz), which need not wait for the sum.
#[derive(Clone, Copy)]
pub(super) struct Residue {
    factor: i64,
    addend: i64,
    modulus: Divisor,
    /// The factor, the addend and 1, each over the modulus: the first 64 bits of the fraction, rounded up.
    fractions: [u64; 3],
    /// While `x` and `y` are below this, their errors together are too small to show.
    exact_below: u64,
}

impl Residue {
    pub(super) fn new(factor: i64, addend: i64, modulus: Divisor) -> Residue {
        let number = modulus.number;
        let fraction = |it: i64| ((it.rem_euclid(number) as u128) << 64).div_ceil(number as u128);
        let fractions = [factor, addend, 1].map(|it| fraction(it) as u64);
        Residue { factor, addend, modulus, fractions, exact_below: u64::MAX / number as u64 / 2 }
    }

    /// `None` if the product or either sum overflows.
    #[inline(always)]
    pub(super) fn of(&self, x: i64, y: i64) -> Option<i64> {
        let sum = x.checked_mul(self.factor)?.checked_add(self.addend)?.checked_add(y)?;
        let (x, y, [of_x, of_addend, of_y]) = (x as u64, y as u64, self.fractions);
        if x | y >= self.exact_below {
            return Some(self.modulus.remainder(sum));
        }
        let fraction =
            x.wrapping_mul(of_x).wrapping_add(y.wrapping_mul(of_y).wrapping_add(of_addend));
        Some(((u128::from(fraction) * u128::from(self.modulus.number as u64)) >> 64) as i64)
    }
}

#[cfg(test)]
mod tests {
    use super::{Divisor, Residue};

    #[test]
    fn a_residue_is_exact_on_both_sides_of_its_bound() {
        let constants = [0, 1, -1, 31, -48271, 1_103_515_245, i64::MAX, i64::MIN];
        for number in [2, 3, 97, 65_521, 1_000_000_007, (1 << 32) - 1, 1 << 32, 3 << 40, i64::MAX] {
            for (factor, addend) in constants.into_iter().flat_map(|a| constants.map(|b| (a, b))) {
                let residue = Residue::new(factor, addend, Divisor::new(number).unwrap());
                let bound = residue.exact_below as i64;
                let operands = || (-3..100).flat_map(|it| [it, bound - it]);
                for (x, y) in operands().flat_map(|x| [(x, 0), (x, x), (0, x), (x, -1)]) {
                    let sum = || x.checked_mul(factor)?.checked_add(addend)?.checked_add(y);
                    assert_eq!(residue.of(x, y), sum().map(|it| it.rem_euclid(number)));
                }
            }
        }
    }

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
