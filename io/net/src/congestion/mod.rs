//! The choice of congestion control.

mod competing;
mod controller;
mod path;

use std::sync::Arc;

use quinn::congestion::{BbrConfig, ControllerFactory, CubicConfig};

pub(crate) use self::path::{ControllerInputs, PathProfile};

/// The congestion control algorithm. journal/congestion-control.md compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CongestionControl {
    /// Starts at the nominal bandwidth of the sites' links, and keeps queues short.
    #[default]
    DelayBased,
    /// quinn's BBR. It takes a larger share of a link that other programs saturate, so it suits only that case. It is
    /// off because it fills the link's queue and needs several round trips for a message on an idle connection.
    Bbr,
    /// quinn's Cubic. It shares a link evenly with TCP, so it suits loss-free links that other programs saturate. It
    /// is off because random loss reduces it to a fraction of the bandwidth.
    Cubic,
}

impl CongestionControl {
    pub(crate) fn build_factory(self, inputs: &Arc<ControllerInputs>) -> Arc<dyn ControllerFactory + Send + Sync> {
        match self {
            Self::DelayBased => inputs.clone(),
            Self::Bbr => Arc::new(BbrConfig::default()),
            Self::Cubic => Arc::new(CubicConfig::default()),
        }
    }
}
