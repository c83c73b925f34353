//! A file that is saved whole stores about what changed, and reads back exactly.

use std::collections::HashSet;

use futures::executor::block_on;
use meshdrive_core::content_tree::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::support::TestFile;

const CHUNK_SIZE: usize = 256 << 10;

/// Replaces the content of `file`, and returns the length of its new objects.
fn save_whole_file(file: &mut TestFile, content: Vec<u8>, is_size_known: bool) -> usize {
    let (store, known_objects) = (file.store.clone(), file.list_objects());
    let (chunk_size, size) = (store.chunk_size as usize, is_size_known.then_some(content.len() as u64));
    let mut aligner =
        file.tree.as_ref().map(|base| block_on(Aligner::open(base, store.clone(), chunk_size, size)).unwrap());
    let (mut chunks, mut remaining) = (Vec::new(), &content[..]);
    while !remaining.is_empty() {
        let cut = match &mut aligner {
            Some(aligner) => block_on(aligner.cut_chunk(&remaining[..remaining.len().min(aligner.get_lookahead())])),
            None => Cut::Changed(remaining.len().min(chunk_size), None),
        };
        let chunk = match cut {
            Cut::Reused(chunk) => chunk,
            Cut::Changed(length, base) => {
                let plaintext = remaining[..length].to_vec();
                let (chunk, object) = encrypt_changed_chunk(
                    plaintext,
                    base.as_deref(),
                    KeySource::Unique(store.generate_key()),
                    meshdrive_core::content::StripeSet::ALL,
                );
                store.objects.lock().insert(chunk.root, object);
                chunk
            }
        };
        assert!((1..=chunk_size + chunk_size / 16).contains(&(chunk.size as usize)));
        remaining = &remaining[chunk.size as usize..];
        chunks.push(chunk);
    }
    file.expected = content;
    match &file.tree {
        Some(base) => file.tree = block_on(replace_chunks(base, &chunks, &*store, &*store)).unwrap(),
        None => file.apply(&[Edit { offset: 0, chunks }]).unwrap(),
    }
    assert!(file.read(0..u64::MAX).unwrap() == file.expected);
    file.count_new_bytes(&known_objects)
}

fn generate_noise(random: &mut SmallRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes[..]);
    bytes
}

/// Returns rows of about 40 bytes. Only their numbers depend on `first_number`.
fn create_rows(seed: u64, first_number: usize, row_count: usize) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(seed);
    let rows = (first_number..first_number + row_count).map(|number| {
        let [east, north]: [f64; 2] = [random.random_range(4e5..5e5), random.random_range(5e6..6e6)];
        format!("{number},{east:.3},{north:.3},ground\n")
    });
    rows.collect::<String>().into_bytes()
}

#[test]
fn text_is_compressed_and_noise_is_not_expanded() {
    let text = create_rows(0, 0, 50_000);
    assert!(save_whole_file(&mut TestFile::with_chunk_size(CHUNK_SIZE), text.clone(), true) < text.len() / 2);
    let noise = generate_noise(&mut SmallRng::seed_from_u64(0), 10_000);
    assert_eq!(save_whole_file(&mut TestFile::with_chunk_size(CHUNK_SIZE), noise, true), 10_016);
}

#[test]
fn insertion_deletion_or_move_costs_about_the_new_bytes() {
    for seed in 0..24 {
        let mut random = SmallRng::seed_from_u64(seed);
        let base = if seed % 2 == 0 { create_rows(seed, 0, 100_000) } else { generate_noise(&mut random, 3 << 20) };
        let mut file = TestFile::with_chunk_size(CHUNK_SIZE);
        save_whole_file(&mut file, base.clone(), true);
        let (mut content, length) = (base, 1 << random.random_range(0..20));
        let start = if seed < 3 { 0 } else { random.random_range(0..content.len() - length) };
        let new_length = match seed % 3 {
            0 => content.splice(start..start, generate_noise(&mut random, length)).count() + length,
            1 => content.drain(start..start + length).take(0).count(),
            _ => {
                content[start..].rotate_left(length);
                length.min(4096)
            }
        };
        let sent_length = save_whole_file(&mut file, content, seed % 4 < 2);
        assert!(sent_length < new_length + 12_000, "seed {seed}: {sent_length} bytes for {length} at {start}");
    }
}

#[test]
fn shuffled_blocks_cost_a_fraction_of_the_file() {
    let (mut random, mut file) = (SmallRng::seed_from_u64(0), TestFile::with_chunk_size(CHUNK_SIZE));
    let base = generate_noise(&mut random, 2 << 20);
    save_whole_file(&mut file, base.clone(), true);
    let mut blocks = Vec::from_iter(base.chunks(10_000));
    blocks.shuffle(&mut random);
    let sent_length = save_whole_file(&mut file, blocks.concat(), true);
    assert!(sent_length < base.len() / 20, "{sent_length} bytes");
}

#[test]
fn renumbered_rows_cost_a_fraction_of_their_compressed_size() {
    let mut file = TestFile::with_chunk_size(CHUNK_SIZE);
    let first_length = save_whole_file(&mut file, create_rows(0, 0, 100_000), true);
    let content = [create_rows(1, 0, 500), create_rows(0, 500, 100_000)].concat();
    assert!(save_whole_file(&mut file, content, true) < first_length / 3);
}

#[test]
fn unrelated_or_much_shorter_content_keeps_nothing_of_its_base() {
    let mut random = SmallRng::seed_from_u64(0);
    let base = generate_noise(&mut random, 4 * CHUNK_SIZE);
    for content in [generate_noise(&mut random, base.len()), base[..CHUNK_SIZE / 4].to_vec(), vec![0; base.len()]] {
        let mut file = TestFile::with_chunk_size(CHUNK_SIZE);
        save_whole_file(&mut file, base.clone(), true);
        let base_objects = file.list_objects();
        save_whole_file(&mut file, content, true);
        assert!(file.list_objects().is_disjoint(&base_objects));
    }
}

#[test]
fn many_saves_keep_chains_short_and_cold_reads_under_twice_the_size() {
    let (mut random, mut file) = (SmallRng::seed_from_u64(0), TestFile::with_chunk_size(CHUNK_SIZE));
    save_whole_file(&mut file, generate_noise(&mut random, CHUNK_SIZE), true);
    for index in 0..200 {
        let (mut content, start) = (file.expected.clone(), random.random_range(0..CHUNK_SIZE - 3000));
        random.fill(&mut content[start..start + 3000]);
        let sent_length = save_whole_file(&mut file, content, true);
        assert!(index >= 8 || sent_length < 4500, "save {index}: {sent_length} bytes");
        assert!(file.list_objects().len() <= 10 && file.count_new_bytes(&HashSet::new()) < 2 * CHUNK_SIZE);
    }
}

#[test]
fn unchanged_pages_are_shared_and_never_listed_twice() {
    let (mut random, mut file) = (SmallRng::seed_from_u64(0), TestFile::with_chunk_size(4096));
    save_whole_file(&mut file, generate_noise(&mut random, 4 << 20), true);
    for _ in 0..20 {
        let (mut content, start) = (file.expected.clone(), random.random_range(0..file.expected.len()));
        content.splice(start..start, *b"inserted");
        content.extend_from_slice(b"appended");
        assert!(save_whole_file(&mut file, content, true) < 16_000, "all pages have 75 KB");
    }
    let content = file.expected.repeat(2);
    save_whole_file(&mut file, content, true);
    block_on(list_chunks(file.tree.as_ref().unwrap(), 0..u64::MAX, &*file.store)).unwrap();
}

#[test]
fn chunks_that_are_not_local_are_stored_again() {
    let (mut random, mut file) = (SmallRng::seed_from_u64(0), TestFile::with_chunk_size(CHUNK_SIZE));
    let content = generate_noise(&mut random, 4 * CHUNK_SIZE);
    save_whole_file(&mut file, content.clone(), true);
    let chunks = block_on(list_chunks(file.tree.as_ref().unwrap(), 0..u64::MAX, &*file.store)).unwrap();
    file.store.objects.lock().remove(&chunks[1].1.root);
    assert!((CHUNK_SIZE..CHUNK_SIZE + 1000).contains(&save_whole_file(&mut file, content, true)));
}

#[test]
fn random_saves_patches_and_appends_match_a_byte_vector() {
    for seed in 0..30 {
        let mut random = SmallRng::seed_from_u64(seed);
        let chunk_size = 4096 << (seed % 3);
        let mut file = TestFile::with_chunk_size(chunk_size);
        for _ in 0..60 {
            let mut content = file.expected.clone();
            for _ in 0..random.random_range(0..4) {
                let [length, removed_length] =
                    [(); 2].map(|()| random.random_range(1..2 << random.clone().random_range(0..16)));
                let start = random.random_range(0..=content.len());
                let bytes = match random.random_range(0..4) {
                    0 => vec![0; length],
                    1 => create_rows(random.random(), 0, length / 40),
                    2 => content[start / 2..].iter().copied().take(length).collect(),
                    _ => generate_noise(&mut random, length),
                };
                content.splice(start..content.len().min(start + removed_length / 2), bytes);
            }
            save_whole_file(&mut file, content, random.random());
            let (offset, length) = (random.random_range(0..=file.expected.len()), random.random_range(1..3000));
            file.write(offset, &generate_noise(&mut random, length), chunk_size);
            assert!(file.read(0..u64::MAX).unwrap() == file.expected, "seed {seed}");
        }
    }
}
