//! Keeps the network's rate limits equal to those that `config.toml` gives for the current time, and rereads its relays.

use std::sync::Arc;
use std::time::Duration;

use jiff::ZonedDateTime;
use meshdrive_consensus::membership::create_problem;
use meshdrive_core::interface::Problem;
use meshdrive_net::{Network, RateLimits};
use meshdrive_roster::RosterStore;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::provision::{Config, DataDirectory, LimitScope};
use crate::relays::{RelayAddresses, check_relays};

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the limits of `config` at the current local time.
pub(crate) fn get_current_limits(config: &Config) -> RateLimits {
    // Only a schedule is worth loading the time zone database.
    let time = if config.schedule.is_empty() { Default::default() } else { ZonedDateTime::now().datetime() };
    let [upload_limit, download_limit] = config.get_limits_at(time);
    RateLimits { upload_limit, download_limit, limits_only_wan: config.limit_scope == LimitScope::Wan }
}

/// Rereads `config.toml` in the background.
pub(crate) struct LimitReloader {
    /// Why the last read failed.
    error: Arc<Mutex<Option<String>>>,
    relays: watch::Receiver<RelayAddresses>,
    roster: Arc<RosterStore>,
}

impl LimitReloader {
    pub(crate) fn start(directory: &DataDirectory, network: Arc<Network>, roster: Arc<RosterStore>) -> Self {
        let (path, mut config) = (directory.path.clone(), directory.config.clone());
        let (relay_sender, relays) = watch::channel(config.relays.clone());
        let reloader = Self { error: Arc::default(), relays, roster };
        let last_error = reloader.error.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RELOAD_INTERVAL).await;
                let path = path.clone();
                // The task fails only when the runtime shuts down.
                let Ok(result) = tokio::task::spawn_blocking(move || Config::read_from(&path)).await else { return };
                *last_error.lock() = result.as_ref().err().map(|error| format!("{error:#}"));
                config = result.unwrap_or(config);
                if *relay_sender.borrow() != config.relays {
                    tracing::info!(relays = ?config.relays, "the relays have changed");
                    relay_sender.send_replace(config.relays.clone());
                }
                let limits = get_current_limits(&config);
                if limits != network.get_rate_limits() {
                    tracing::info!(?limits, "the rate limits have changed");
                    network.set_rate_limits(limits);
                }
            }
        });
        reloader
    }

    pub(crate) fn watch_relays(&self) -> watch::Receiver<RelayAddresses> {
        self.relays.clone()
    }

    pub(crate) fn check_config(&self) -> Option<Problem> {
        let remedy = "Correct the file. Until then the previous limits apply, and the peer cannot start again.";
        let problem = self.error.lock().clone().map(|error| create_problem("invalid_config", error, remedy));
        problem.or_else(|| check_relays(&self.roster.get_roster(), &self.relays.borrow()))
    }
}
