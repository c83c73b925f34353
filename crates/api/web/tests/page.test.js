/**
 * Drives the page in headless Chromium against a real drive.
 *
 * MESHDRIVE_BINARY and CHROMIUM_BINARY name the programs. If SCREENSHOT_DIRECTORY is set, each test saves one there.
 */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const { MESHDRIVE_BINARY = "meshdrive", CHROMIUM_BINARY, SCREENSHOT_DIRECTORY, PATH } = process.env;
const directory = mkdtempSync(join(tmpdir(), "meshdrive-web-"));
const env = { PATH, HOME: directory, MESHDRIVE_CLUSTER_DIR: directory };
const browser = await chromium.launch({ executablePath: CHROMIUM_BINARY });

/** @type {import("node:child_process").ChildProcess[]} */
const children = [];
/** @type {import("playwright-core").Page} */
let page;
/** @type {Error[]} */
let pageErrors;
let url = "";

/**
 * Starts a command in the background and returns its first line of output.
 *
 * @param {string[]} args
 * @returns {Promise<string>}
 */
async function startCommand(...args) {
  const child = spawn(MESHDRIVE_BINARY, args, { env, stdio: ["pipe", "pipe", "inherit"] });
  children.push(child);
  for await (const line of createInterface(child.stdout)) {
    return line;
  }
  throw new Error(`meshdrive ${args.join(" ")} printed nothing`);
}

/**
 * Runs a command at another site than the page's.
 *
 * @param {string[]} args
 * @param {string} input
 * @returns {string}
 */
function runAsColleague(args, input = "") {
  return execFileSync(MESHDRIVE_BINARY, ["--peer", "kiruna-1", ...args], { env, input, encoding: "utf8" });
}

/** @param {string} path */
function readLatest(path) {
  return runAsColleague(["cat", "--consistency", "latest", path]);
}

/** @param {string} name */
function findEntry(name) {
  return page.locator("#entries tr", { hasText: name });
}

/**
 * @param {string} name
 * @param {string} content
 */
function chooseUpload(name, content) {
  return page.locator("#file-input").setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.from(content) });
}

before(async () => {
  await startCommand("cluster", "up", "--json");
  url = JSON.parse(await startCommand("web", "--json")).url;
});

beforeEach(async () => {
  page = await browser.newPage();
  pageErrors = [];
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(url);
  await page.getByText("ana on perth-1").waitFor();
});

afterEach(async ({ name }) => {
  if (SCREENSHOT_DIRECTORY) {
    await page.screenshot({
      path: join(SCREENSHOT_DIRECTORY, `${name.replaceAll(/\W+/g, "-")}.png`),
      caret: "initial",
    });
  }
  await page.close();
  assert.deepEqual(pageErrors, []);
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

test("the page needs the token and keeps it out of the address bar", async () => {
  assert.equal(new URL(page.url()).hash, "");
  await page.evaluate(() => sessionStorage.clear());
  assert.equal((await page.reload())?.status(), 401);
  await page.getByLabel("API token").fill("wrong");
  await page.keyboard.press("Enter");
  await page.getByText("does not accept this token").waitFor();
  await page.getByLabel("API token").fill(url.split("=")[1]);
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Upload" }).waitFor();
});

test("another origin cannot call the API, even with the token", async () => {
  const headers = { Authorization: `Bearer ${url.split("=")[1]}`, Origin: "http://localhost:1" };
  const response = await page.request.get(new URL("/v1/status", url).href, { headers });
  assert.equal(response.status(), 403);
  assert.equal(response.headers()["access-control-allow-origin"], undefined);
});

test("a file is uploaded into a new directory and downloaded", async () => {
  page.once("dialog", (dialog) => dialog.accept("line #4"));
  await page.getByRole("button", { name: "New directory" }).click();
  await page.getByRole("link", { name: "line #4/" }).click();
  await page.getByText("This directory is empty").waitFor();
  await chooseUpload("50% mätt.csv", "x,y\n");
  await page.getByText("Saved as version 1").waitFor();
  assert.equal(readLatest("line #4/50% mätt.csv"), "x,y\n");

  const [download] = await Promise.all([
    page.waitForEvent("download"),
    findEntry("mätt").getByText("Download").click(),
  ]);
  assert.equal(download.suggestedFilename(), "50% mätt.csv");
  assert.equal(readFileSync(await download.path(), "utf8"), "x,y\n");
});

test("an upload replaces only the version that the user confirmed", async () => {
  runAsColleague(["append", "plan.dwg"], "first");
  await chooseUpload("plan.dwg", "mine");
  await page.getByText("ben saved version 1").waitFor();
  runAsColleague(["append", "plan.dwg"], " second");
  await page.getByRole("button", { name: "Replace version 1" }).click();
  await page.getByText("ben saved version 2").waitFor();
  assert.equal(readLatest("plan.dwg"), "first second");
  await page.getByRole("button", { name: "Replace version 2" }).click();
  await page.getByText("Saved as version 3").waitFor();
  assert.equal(readLatest("plan.dwg"), "mine");
});

test("a deleted file is restored from its history", async () => {
  runAsColleague(["append", "log.csv"], "a");
  runAsColleague(["append", "log.csv"], "b");
  await findEntry("log.csv").waitFor();
  runAsColleague(["rm", "log.csv"]);
  await findEntry("log.csv").waitFor({ state: "detached" });
  page.once("dialog", (dialog) => dialog.accept("log.csv"));
  await page.getByRole("button", { name: "Restore a deleted file" }).click();
  await page.locator("#versions tr").last().getByText("Restore").click();
  await page.getByText("current").waitFor();
  assert.equal(readLatest("log.csv"), "a");
});

test("names stay text, and leases and pins are shown", async () => {
  const name = '<img src=x onerror="alert(1)">.las';
  runAsColleague(["append", name], "points");
  await startCommand("--peer", "calama-1", "lock", name, "--", "sh", "-c", "echo locked; exec cat");
  await findEntry(name).getByText("leased by carla on calama-1").waitFor();
  await findEntry(name).getByRole("button", { name: "Pin" }).click();
  await page.getByText("Pinned: 6 B of 6 B").waitFor();
  assert.equal(await page.locator("img").count(), 0);
});

test("the health view puts failures first among 2,400 peers", async () => {
  await page.getByRole("link", { name: "Health" }).click();
  await page.getByText("6 of 6 peers shown").waitFor();

  const peers = Array.from({ length: 2400 }, (_, index) => ({
    name: `peer-${index}`,
    member: `member-${index % 600}`,
    site: `site-${index % 30}`,
    kind: index < 120 ? "server" : "laptop",
    live: index !== 77,
    shard_count: 11,
  }));
  const sites = Array.from({ length: 30 }, (_, index) => ({
    name: `site-${index}`,
    link: "starlink",
    server_count: 4,
    live_server_count: index === 17 ? 3 : 4,
    laptop_count: 76,
  }));
  const problems = [{ code: "unreachable", detail: "peer-77 is unreachable.", remedy: "Restart it." }];
  await page.route("**/v1/peers", (route) => route.fulfill({ json: { peers } }));
  await page.route("**/v1/status", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), sites, problems } }),
  );
  await page.getByText("100 of 2400 peers shown").waitFor();
  assert.match(await page.locator("#sites li").first().innerText(), /site-17\s+3 of 4/);
  assert.match(await page.locator("#peers tr").first().innerText(), /peer-77.*unreachable/);
  await page.getByLabel("Filter peers").fill("PEER-2399");
  await page.getByText("1 of 2400 peers shown").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});
