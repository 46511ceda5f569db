//! Options, recording and output shared by simulated and wall-clock runs.

mod distribution;
mod options;
mod plot;
mod recorder;
mod summary;

pub use distribution::Distribution;
pub use options::{RunOptions, SwitchKind};
pub(crate) use options::{get_default_args, parse_number};
pub use plot::{PlotKind, PlotSeries, draw_plot};
pub use recorder::{Envelope, Recorder, Window};
pub use summary::{
    FirewallSummary, HostQuantiles, Interval, Measurements, MessageCounts, Mode, Report,
    ShortLatency, SizeClass, Slowdown,
};
