//! Asks alternative sources in turn, without waiting for a slow one to fail.

use std::pin::pin;

use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// The request to one source.
pub struct Attempt<R, H> {
    /// Yields the result, or `None` if this source has none.
    pub result: R,
    /// Completes when the next source should be asked as well.
    pub hedge: H,
    /// Whether this attempt's failure starts the next one while earlier ones are still running.
    pub hedges_on_failure: bool,
}

/// Returns the first result of the attempts that `start_attempt` creates, or `None` once all have failed.
///
/// `start_attempt` gets the number of running attempts, and returns `None` if no source is left.
pub async fn run_hedged<T, R: Future<Output = Option<T>>, H: Future<Output = ()>>(
    mut start_attempt: impl FnMut(usize) -> Option<Attempt<R, H>>,
) -> Option<T> {
    let (mut results, mut attempt_count) = (FuturesUnordered::new(), 0);
    while let Some(Attempt { result, hedge, hedges_on_failure }) = start_attempt(results.len()) {
        attempt_count += 1;
        results.push(result.map(move |result| (attempt_count, result)));
        let mut hedge = pin!(hedge);
        while let Either::Left((Some((attempt_number, result)), _)) = select(results.next(), &mut hedge).await {
            if result.is_some() {
                return result;
            }
            if attempt_number == attempt_count && hedges_on_failure {
                break;
            }
        }
    }
    loop {
        if let (_, Some(result)) = results.next().await? {
            return Some(result);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    /// Each source is its result, or `None` if it is silent, and whether its hedge is due at once.
    fn run_sources(sources: &[(Option<Option<u8>>, bool)], hedges_on_failure: bool) -> Option<Option<u8>> {
        let mut sources = sources.iter().copied();
        let start_attempt = |_| {
            let (result, is_due) = sources.next()?;
            let result = result.map_or(pending().right_future(), |result| ready(result).left_future());
            let hedge = if is_due { ready(()).left_future() } else { pending().right_future() };
            Some(Attempt { result, hedge, hedges_on_failure })
        };
        run_hedged(start_attempt).now_or_never()
    }

    #[test]
    fn next_source_is_asked_after_a_hedge_or_a_failure() {
        let (silent, late, failing, working) =
            ((None, false), (None, true), (Some(None), false), (Some(Some(7)), false));
        assert_eq!(run_sources(&[silent, working], true), None);
        assert_eq!(run_sources(&[late, failing, working], true), Some(Some(7)));
        assert_eq!(run_sources(&[late, failing, working], false), None);
        assert_eq!(run_sources(&[failing, working], false), Some(Some(7)));
        assert_eq!(run_sources(&[failing, failing], true), Some(None));
        assert_eq!(run_sources(&[late, late], true), None);
    }
}
