/**
 * Drives the page in a headless browser against a real drive.
 *
 * MESHDRIVE_BINARY and BROWSER_BINARY (Chromium or Firefox) name the programs. If SCREENSHOT_DIRECTORY is set, each
 * test saves a screenshot there.
 */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, beforeEach } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium, firefox } from "playwright-core";

export const { MESHDRIVE_BINARY = "meshdrive", BROWSER_BINARY = "", SCREENSHOT_DIRECTORY, PATH } = process.env;
/** Reached only when a test fails. */
export const WAIT_TIMEOUT_MS = Number(process.env.WAIT_TIMEOUT_MS ?? 120_000);
export const directory = mkdtempSync(join(tmpdir(), "meshdrive-web-"));
export const env = { PATH, HOME: directory, MESHDRIVE_CLUSTER_DIR: directory };
export const isFirefox = BROWSER_BINARY.includes("firefox");
const browser = await (isFirefox
  ? firefox.launch({ executablePath: BROWSER_BINARY, channel: "moz-firefox" })
  : chromium.launch({ executablePath: BROWSER_BINARY }));

const children = [];
let pageErrors;
let colleaguePeer = "";
export let page;
export let url = "";

/** Starts a command that ends after the last test. */
export function spawnCommand(args, stdio = ["pipe", "pipe", "inherit"]) {
  children.push(spawn(MESHDRIVE_BINARY, args, { env, stdio }));
  return children.at(-1);
}

/** Starts a command in the background and returns its first line of output. */
export async function startCommand(...args) {
  for await (const line of createInterface(spawnCommand(args).stdout)) {
    return line;
  }
  throw new Error(`meshdrive ${args.join(" ")} printed nothing`);
}

/** Returns the link of a page for the peer that `args` select. */
export async function servePage(...args) {
  return JSON.parse(await startCommand(...args, "web", "--json")).url;
}

export async function selectPeers(pagePeer, otherPeer) {
  [url, colleaguePeer] = [await servePage("--peer", pagePeer), otherPeer];
}

/** The page belongs to the admin ana, and her colleague is ben. */
export async function startLocalDrive() {
  await startCommand("cluster", "up", "--json");
  await selectPeers("perth-1", "kiruna-1");
}

/** Runs a command at another site than the page's. */
export function runAsColleague(args, input = "") {
  const options = { env, input, cwd: directory, encoding: "utf8", maxBuffer: Infinity };
  return execFileSync(MESHDRIVE_BINARY, ["--peer", colleaguePeer, "--timeout", "60s", ...args], options);
}

export function readLatest(path) {
  return runAsColleague(["cat", "--consistency", "latest", path]);
}

export function listLatest(path) {
  return runAsColleague(["ls", "-r", "--consistency", "latest", path]).split("\n").slice(0, -1);
}

/** Saves files as the colleague, each with its path as its content. */
export function createFiles(...paths) {
  paths.forEach((path) => runAsColleague(["put", "-", path], path));
}

/** Returns once the page's peer shows everything that has been saved below `path`. */
export async function catchUp(path) {
  const headers = { Authorization: `Bearer ${url.split("=")[1]}`, Connection: "close" };
  const query = "pattern=&deleted=true&consistency=latest&timeout_ms=60000";
  const response = await fetch(new URL(`/v1/trees/${path}?${query}`, url), { headers });
  assert.equal(response.status, 200, await response.text());
}

export function writeLocalFile(relativePath, content) {
  const path = join(directory, "local", relativePath);
  mkdirSync(dirname(path), { recursive: true });
  writeFileSync(path, content);
  return path;
}

export async function openDirectory(path) {
  runAsColleague(["mkdir", path]);
  await catchUp(path);
  await page.evaluate((path) => void (location.hash = `path=${path}`), path);
  await page.locator("#breadcrumbs a").last().getByText(path.split("/").at(-1)).waitFor();
  await page.locator("#entry-count", { hasText: /^[\d,]+ items?$/ }).waitFor();
}

export function findEntry(name) {
  return page.locator("#entries tr", { has: page.locator(".primary-cell", { hasText: name }) });
}

export function clickButton(name, container = page) {
  return container.getByRole("button", { name, exact: true }).click();
}

export function waitForText(text, container = page) {
  return container.getByText(text).waitFor();
}

export async function waitUntil(isDone) {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await isDone())) {
    assert.ok(Date.now() < deadline, `timeout of ${isDone}`);
    await setTimeout(100);
  }
}

/** Accepts the open question, after typing `answer` if there is one. */
export async function answerQuestion(answer) {
  if (answer !== undefined) {
    await page.locator("#answer").fill(answer);
  }
  await page.locator("#accept").click();
}

export function chooseUpload(name, content) {
  return page.locator("#file-input").setInputFiles(writeLocalFile(name, content));
}

/** Clicks "Download" in `row`, and returns the name and the content of the file. */
export async function downloadRow(row) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton("Download", row)]);
  return { name: download.suggestedFilename(), content: readFileSync(await download.path(), "utf8") };
}

beforeEach(async () => {
  const context = await browser.newContext({ viewport: { width: 1100, height: 720 } });
  context.setDefaultTimeout(WAIT_TIMEOUT_MS);
  page = await context.newPage();
  pageErrors = [];
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(url);
  await page.locator("#files").waitFor();
});

afterEach(async ({ name }) => {
  // A screenshot inserts a style, which Firefox reports as a violation of the content security policy.
  const errors = [...pageErrors];
  if (SCREENSHOT_DIRECTORY) {
    await page.screenshot({
      path: join(SCREENSHOT_DIRECTORY, `${name.replaceAll(/\W+/g, "-")}.png`),
      caret: "initial",
    });
  }
  await page.context().close();
  assert.deepEqual(errors, []);
});

after(async () => {
  await browser.close();
  for (const child of children.reverse()) {
    if (child.kill()) {
      await once(child, "exit");
    }
  }
  rmSync(directory, { recursive: true });
});
