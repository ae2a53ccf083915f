//! The gamma function, by Lanczos's approximation with the parameters that CPython uses.
//! The callers have ruled out the poles.

use std::f64::consts::PI;

use pxfm::{f_cos as cos, f_exp as exp, f_log as log, f_pow as pow, f_sin as sin};

const G: f64 = 6.02468004077673;
/// The coefficients of a rational function, from the constant term up.
const NUMERATOR: [f64; 13] = [
    23531376880.41076,
    42919803642.6491,
    35711959237.35567,
    17921034426.03721,
    6039542586.352028,
    1439720407.3117216,
    248874557.86205417,
    31426415.585400194,
    2876370.6289353725,
    186056.26539522348,
    8071.672002365816,
    210.82427775157936,
    2.5066282746310002,
];
const DENOMINATOR: [f64; 13] = [
    0.0,
    39916800.0,
    120543840.0,
    150917976.0,
    105258076.0,
    45995730.0,
    13339535.0,
    2637558.0,
    357423.0,
    32670.0,
    1925.0,
    66.0,
    1.0,
];
/// Up to here, the gamma of an integer is exactly a float.
const EXACT_MAX: f64 = 23.0;
/// Below this, gamma is `1 / x`.
const TINY: f64 = 1e-20;
/// Beyond this, gamma overflows or underflows.
const ARGUMENT_MAX: f64 = 200.0;
/// Beyond this, the power in the approximation could overflow alone, so it is applied in halves.
const WHOLE_POWER_MAX: f64 = 140.0;

pub fn gamma(x: f64) -> f64 {
    let size = x.abs();
    if !x.is_finite() {
        return if x > 0.0 { x } else { f64::NAN };
    }
    if x.fract() == 0.0 && x <= EXACT_MAX {
        return (1..x as u32).map(f64::from).product();
    }
    if size < TINY {
        return 1.0 / x;
    }
    if size > ARGUMENT_MAX {
        return if x < 0.0 { 0.0 / sin_pi(x) } else { f64::INFINITY };
    }
    let shift = G - 0.5;
    let base = size + shift;
    // What rounding did to `base` would be magnified by the power, so it is corrected for.
    let rounding = if size > shift { (base - size) - shift } else { (base - shift) - size };
    let correction = rounding * G / base;
    let powers = match size < WHOLE_POWER_MAX {
        true => [pow(base, size - 0.5), 1.0],
        false => [pow(base, size / 2.0 - 0.25); 2],
    };
    if x < 0.0 {
        let factor = -PI / sin_pi(size) / size * exp(base) / lanczos_sum(size);
        (factor - correction * factor) / powers[0] / powers[1]
    } else {
        let factor = lanczos_sum(size) / exp(base);
        (factor + correction * factor) * powers[0] * powers[1]
    }
}

pub fn log_gamma(x: f64) -> f64 {
    let size = x.abs();
    if !x.is_finite() {
        return size;
    }
    if x == 1.0 || x == 2.0 {
        return 0.0;
    }
    if size < TINY {
        return -log(size);
    }
    let result = (log(lanczos_sum(size)) - G) + (size - 0.5) * (log(size + G - 0.5) - 1.0);
    if x < 0.0 { log(PI) - log(sin_pi(size).abs()) - log(size) - result } else { result }
}

/// Horner's rule, in `1 / x` where the powers of `x` could overflow.
fn lanczos_sum(x: f64) -> f64 {
    let evaluate = |terms: [f64; 13]| match x < 5.0 {
        true => terms.iter().rev().fold(0.0, |sum, term| sum * x + term),
        false => terms.iter().fold(0.0, |sum, term| sum / x + term),
    };
    evaluate(NUMERATOR) / evaluate(DENOMINATOR)
}

/// `sin(pi * x)`, reduced to the nearest quarter turn while that is still exact.
fn sin_pi(x: f64) -> f64 {
    let turn = x.abs() % 2.0;
    let result = match (2.0 * turn).round() as u8 {
        0 => sin(PI * turn),
        1 => cos(PI * (turn - 0.5)),
        2 => sin(PI * (1.0 - turn)),
        3 => -cos(PI * (turn - 1.5)),
        _ => sin(PI * (turn - 2.0)),
    };
    x.signum() * result
}
