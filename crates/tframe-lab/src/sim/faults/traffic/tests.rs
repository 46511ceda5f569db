use super::TrafficKind;
use crate::sim::faults::{FaultOptions, run_seed};

fn check_seeds(kind: TrafficKind, seeds: impl IntoIterator<Item = u64>) {
    let options = FaultOptions {
        traffic: vec![kind],
        ..FaultOptions::default()
    };
    for seed in seeds {
        let result = run_seed(seed, &options);
        let violation = result.violations.first();
        assert!(violation.is_none(), "{kind:?}, seed {seed}: {violation:?}");
        assert!(result.delivered_count > 0);
    }
}
