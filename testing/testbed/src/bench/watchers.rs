//! Measures the time from a success until every subscribed peer has announced that version.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::workload::Trial;
use crate::deployment::Endpoint;
use crate::record::Timestamp;
use crate::statistics::Percentiles;

/// How long the last events may take before they count as lost.
const DRAIN_DURATION: Duration = Duration::from_secs(5);
const SUBSCRIPTION_CONCURRENCY: usize = 8;

/// By path and version: how many watchers have seen it or a later one, and when the last of them did.
type Arrivals = HashMap<(String, u64), (usize, Timestamp)>;

pub(super) struct Watchers {
    prefix: String,
    tasks: JoinSet<()>,
    arrivals: Arc<Mutex<Arrivals>>,
}

impl Watchers {
    pub async fn start<'a>(endpoints: impl Iterator<Item = &'a Endpoint>, prefix: &str) -> Result<Self> {
        let mut watchers = Self { prefix: prefix.to_owned(), tasks: JoinSet::new(), arrivals: Arc::default() };
        let subscribe = async |endpoint: &'a Endpoint| (endpoint, endpoint.client.watch_events(prefix).await);
        let mut subscriptions =
            futures::stream::iter(endpoints).map(subscribe).buffer_unordered(SUBSCRIPTION_CONCURRENCY);
        while let Some((endpoint, events)) = subscriptions.next().await {
            let mut events = events.with_context(|| format!("cannot subscribe on {}", endpoint.name))?;
            let arrivals = watchers.arrivals.clone();
            watchers.tasks.spawn(async move {
                let mut newest_versions = HashMap::new();
                while let Some(Ok(event)) = events.next().await {
                    let newest = newest_versions.entry(event.path.clone()).or_insert(0);
                    while *newest < event.version {
                        *newest += 1;
                        let mut arrivals = arrivals.lock();
                        let arrival = arrivals.entry((event.path.clone(), *newest)).or_insert((0, Timestamp(0)));
                        *arrival = (arrival.0 + 1, Timestamp::now());
                    }
                }
            });
        }
        Ok(watchers)
    }

    /// Returns the delays in milliseconds, or `None` if there are no watchers.
    pub async fn measure_delays(self, trials: &[Trial]) -> Option<Percentiles> {
        if self.tasks.is_empty() {
            return None;
        }
        tokio::time::sleep(DRAIN_DURATION).await;
        let arrivals = self.arrivals.lock();
        let delays = trials.iter().filter_map(|trial| {
            let saved = trial.outcome.as_ref().ok().filter(|saved| saved.path.starts_with(&self.prefix))?;
            let arrival =
                arrivals.get(&(saved.path.clone(), saved.version)).filter(|(count, _)| *count == self.tasks.len());
            Some(arrival.map_or(f64::INFINITY, |(_, time)| time.count_ms_since(trial.save_end)))
        });
        Some(delays.collect())
    }
}
