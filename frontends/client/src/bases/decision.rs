//! The one decision about a save. It is a pure function of the evidence that a front end has gathered.

use meshdrive_core::interface::{BaseKind, Etag, VersionInfo};

use super::BaseEtag;

/// How likely an edit is to rest on an older version, by what the saver has read and saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likelihood {
    /// The saving program has since loaded the replaced version as a document.
    Remote,
    /// The older version was in the saver's directory, but no program has opened it.
    Unopened,
    /// The saver has since read the replaced version, and is presumed to have closed the older one.
    Unlikely,
    /// The saver may still have the older version.
    Possible,
    /// The saver has had only older content.
    Certain,
}

/// What the new content has of the changes from an older version to the replaced one. Results combine by their maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Comparison {
    /// No comparison has run, or that of binary content shows nothing.
    Unknown,
    /// The comparison of text shows neither all of the changes nor their reversal.
    Inconclusive,
    /// One of the two versions cannot be read, so the comparison that might show their reversal cannot run.
    Unreadable,
    /// It has all of them.
    KeepsChanges,
    /// They only add lines, and it does not have all of those.
    OmitsAdditions,
    /// It has none of them, but other content at the position of each.
    RewritesChanges,
    /// It has none of them.
    UndoesChanges,
}

/// Whose last save an older version is. An editor that stays open after a save still has that version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LastSaver {
    /// It is not the last save of the user.
    Other,
    /// Some program of the user.
    User,
    /// The saving program, which has not read the file since.
    Program,
}

/// A version that the saver has had, and that lacks a colleague's change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OlderVersion {
    /// [`Etag::UNMATCHED`] if the version is not known.
    pub etag: BaseEtag,
    /// How likely the edit is to rest on it.
    pub likelihood: Likelihood,
    /// Whose last save it is.
    pub last_saver: LastSaver,
    /// The result of all comparisons so far.
    pub comparison: Comparison,
    /// Whether [`Evidence::compare_contents`] skips it, because the front end has compared it.
    pub is_compared: bool,
}

impl OlderVersion {
    /// Describes a version that has not been compared.
    pub fn new(etag: impl Into<BaseEtag>, likelihood: Likelihood) -> Self {
        let (last_saver, comparison) = (LastSaver::Other, Comparison::Unknown);
        Self { etag: etag.into(), likelihood, last_saver, comparison, is_compared: false }
    }

    /// Adds the result of one comparison.
    pub fn add_comparison(&mut self, comparison: Comparison) {
        self.comparison = self.comparison.max(comparison);
    }

    pub(super) fn raises_doubt(&self) -> bool {
        use {Comparison::*, Likelihood::*};
        match (self.likelihood, self.comparison) {
            (_, UndoesChanges) => true,
            (_, KeepsChanges) | (Remote, _) => false,
            (Possible | Certain, _) | (Unlikely, Unreadable) | (Unopened | Unlikely, RewritesChanges) => true,
            (Unopened | Unlikely, OmitsAdditions) => self.last_saver >= LastSaver::User,
            // A shell writes a file again that another program has read. An editor that has stayed open does the same,
            // and only in text can the comparison tell them apart.
            (Unopened | Unlikely, Unknown | Unreadable) => self.last_saver == LastSaver::Program,
            (Unopened | Unlikely, Inconclusive) => false,
        }
    }
}

/// What a front end knows of one save. The default describes the creation of a file that the saver has never had.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The version that the save replaces, or that was removed before it creates the file again.
    pub replaced: Option<VersionInfo>,
    /// Whether the caller has named the base: by an etag, a lease held since the read, `--base` or `--force`.
    pub is_base_named: bool,
    /// False if a refusal would lose the edit: the program has removed the original already, or ignores errors.
    pub is_refusable: bool,
    /// The versions other than `replaced` on which the edit may rest.
    pub older_versions: Vec<OlderVersion>,
}

impl Evidence {
    /// Describes a save in place of `replaced`, which can be refused.
    pub fn new(replaced: VersionInfo, older_versions: impl IntoIterator<Item = OlderVersion>) -> Self {
        let older_versions = Vec::from_iter(older_versions);
        Self { replaced: Some(replaced), is_base_named: false, is_refusable: true, older_versions }
    }

    /// Describes a save whose caller has named its base. The drive refuses it if that is stale.
    pub fn for_named_base() -> Self {
        Self { is_base_named: true, ..Self::default() }
    }

    /// Adds the older versions of `other`, which describes the same save and can cause a copy but no refusal.
    pub fn add_doubt(&mut self, other: Self) {
        let limit_likelihood = |version: OlderVersion| OlderVersion {
            likelihood: version.likelihood.min(Likelihood::Possible),
            ..version
        };
        if !other.older_versions.is_empty() {
            self.replaced = self.replaced.take().or(other.replaced);
            self.older_versions.extend(other.older_versions.into_iter().map(limit_likelihood));
        }
    }

    /// Records that the saving program has loaded the version with `etag` as a document, and not merely read it.
    pub fn record_load(&mut self, etag: Etag) {
        if self.replaced.as_ref().is_some_and(|replaced| replaced.etag == etag) {
            let versions = self.older_versions.iter_mut().filter(|version| version.likelihood < Likelihood::Certain);
            versions.for_each(|version| version.likelihood = Likelihood::Remote);
        }
    }

    /// Records that the user has read only a part of the replaced version, and in another program.
    pub fn record_partial_read(&mut self) {
        for version in self.older_versions.iter_mut().filter(|version| version.last_saver >= LastSaver::User) {
            version.likelihood = version.likelihood.max(Likelihood::Possible);
        }
    }
}

/// The outcome of a save, from the least careful to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SaveDecision {
    /// Replaces the file. The new version records this base.
    Save(BaseKind),
    /// Replaces the file, with a [`BaseKind::Doubtful`] version, in one transaction with a copy of the replaced one.
    SaveWithCopy,
    /// Changes nothing. The front end keeps the edit where the user sees it.
    Refuse,
}

/// Decides a save for every front end. A refusal depends on no comparison, so it can be made before the content exists.
pub fn decide_save(evidence: &Evidence) -> SaveDecision {
    let Evidence { replaced, is_base_named, is_refusable, older_versions } = evidence;
    if *is_base_named {
        SaveDecision::Save(BaseKind::Named)
    } else if replaced.is_none() {
        SaveDecision::Save(BaseKind::Inferred)
    } else if *is_refusable && older_versions.iter().any(|version| version.likelihood == Likelihood::Certain) {
        SaveDecision::Refuse
    } else if older_versions.iter().any(OlderVersion::raises_doubt) {
        SaveDecision::SaveWithCopy
    } else {
        SaveDecision::Save(BaseKind::Inferred)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{RngExt, SeedableRng};

    use super::Comparison::*;
    use super::Likelihood::*;
    use super::*;

    const LIKELIHOODS: [Likelihood; 5] = [Remote, Unopened, Unlikely, Possible, Certain];
    const COMPARISONS: [Comparison; 7] =
        [Unknown, Inconclusive, Unreadable, KeepsChanges, OmitsAdditions, RewritesChanges, UndoesChanges];
    const LAST_SAVERS: [LastSaver; 3] = [LastSaver::Other, LastSaver::User, LastSaver::Program];
    const INFERRED: SaveDecision = SaveDecision::Save(BaseKind::Inferred);

    fn generate_version(random: &mut StdRng) -> OlderVersion {
        OlderVersion {
            last_saver: *LAST_SAVERS.choose(random).unwrap(),
            comparison: *COMPARISONS.choose(random).unwrap(),
            ..OlderVersion::new(Etag::UNMATCHED, *LIKELIHOODS.choose(random).unwrap())
        }
    }

    /// Calls `check` with generated evidence of replacements whose base is not named, and with its decision.
    fn check_property(mut check: impl FnMut(Evidence, SaveDecision, &mut StdRng)) {
        for seed in 0..20_000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let versions = Vec::from_iter((0..random.random_range(0..4)).map(|_| generate_version(random)));
            let evidence =
                Evidence { is_refusable: random.random(), ..Evidence::new(VersionInfo::default(), versions) };
            let decision = decide_save(&evidence);
            check(evidence, decision, random);
        }
    }

    #[test]
    fn each_kind_of_evidence_has_its_documented_result() {
        for (likelihood, comparison, is_refusable, expected) in [
            (Certain, KeepsChanges, true, SaveDecision::Refuse),
            (Certain, Unknown, false, SaveDecision::SaveWithCopy),
            (Certain, KeepsChanges, false, INFERRED),
            (Possible, Unknown, true, SaveDecision::SaveWithCopy),
            (Possible, KeepsChanges, true, INFERRED),
            (Unlikely, Unknown, true, INFERRED),
            (Unlikely, Unreadable, true, SaveDecision::SaveWithCopy),
            (Unopened, Unreadable, true, INFERRED),
            (Unlikely, RewritesChanges, true, SaveDecision::SaveWithCopy),
            (Remote, RewritesChanges, true, INFERRED),
            (Remote, UndoesChanges, true, SaveDecision::SaveWithCopy),
        ] {
            let version = OlderVersion { comparison, ..OlderVersion::new(Etag::UNMATCHED, likelihood) };
            let evidence = Evidence { is_refusable, ..Evidence::new(VersionInfo::default(), [version]) };
            assert_eq!(decide_save(&evidence), expected, "{evidence:?}");
        }
        assert_eq!(decide_save(&Evidence::new(VersionInfo::default(), [])), INFERRED);
        assert_eq!(decide_save(&Evidence::for_named_base()), SaveDecision::Save(BaseKind::Named));
    }

    /// Such evidence is a read or a load of the replaced version, and a comparison that finds no loss.
    #[test]
    fn removing_evidence_for_the_newest_version_never_removes_doubt() {
        check_property(|mut evidence, decision, random| {
            for version in &mut evidence.older_versions {
                version.likelihood = version.likelihood.max(*LIKELIHOODS.choose(random).unwrap());
                if version.comparison <= KeepsChanges && version.comparison != Unreadable {
                    version.comparison = version.comparison.min(*COMPARISONS.choose(random).unwrap());
                }
            }
            assert!(decide_save(&evidence) >= decision, "{evidence:?}");
        });
    }

    #[test]
    fn losing_a_version_that_the_saver_has_had_never_removes_doubt() {
        check_property(|mut evidence, decision, random| {
            for version in evidence.older_versions.iter_mut().filter(|version| version.likelihood >= Unlikely) {
                version.comparison = *[version.comparison, Unreadable].choose(random).unwrap();
            }
            assert!(decide_save(&evidence) >= decision, "{evidence:?}");
        });
    }

    #[test]
    fn adding_evidence_for_an_older_version_never_removes_doubt() {
        check_property(|mut evidence, decision, random| {
            for version in &mut evidence.older_versions {
                version.last_saver = version.last_saver.max(*LAST_SAVERS.choose(random).unwrap());
                if random.random() {
                    version.add_comparison(*[RewritesChanges, UndoesChanges].choose(random).unwrap());
                }
            }
            evidence.older_versions.push(generate_version(random));
            evidence.older_versions.shuffle(random);
            evidence.record_partial_read();
            assert!(decide_save(&evidence) >= decision, "{evidence:?}");
        });
    }

    #[test]
    fn only_a_proof_clears_a_version_that_the_saver_may_still_have() {
        check_property(|evidence, decision, _| {
            let is_unproven =
                |version: &OlderVersion| version.likelihood >= Possible && version.comparison != KeepsChanges;
            assert!(decision > INFERRED || !evidence.older_versions.iter().any(is_unproven), "{evidence:?}");
        });
    }

    #[test]
    fn no_comparison_causes_or_prevents_a_refusal() {
        check_property(|mut evidence, decision, random| {
            let versions = evidence.older_versions.iter_mut();
            versions.for_each(|version| version.comparison = *COMPARISONS.choose(random).unwrap());
            assert_eq!(
                decide_save(&evidence) == SaveDecision::Refuse,
                decision == SaveDecision::Refuse,
                "{evidence:?}"
            );
            assert!(evidence.is_refusable || decision != SaveDecision::Refuse, "{evidence:?}");
        });
    }
}
