/** Browsing, searching and organizing. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { openThroughProxy } from "./proxy.js";
import {
  answerQuestion,
  catchUp,
  clickButton,
  createFiles,
  downloadRow,
  findEntry,
  listLatest,
  openDirectory,
  page,
  runAsColleague,
  startCommand,
  startLocalDrive,
  waitForText,
  waitUntil,
  writeLocalFile,
} from "./support.js";

before(startLocalDrive);

async function applyToEntries(label, ...names) {
  for (const name of names) {
    await page.getByLabel(`Select ${name}`, { exact: true }).check();
  }
  await clickButton(label, page.locator("#selection-actions"));
}

test("a directory of 5,000 files is complete, sorted, filtered and refreshed", async (context) => {
  const names = Array.from({ length: 5000 }, (_, index) => `point-${index}`);
  names.forEach((name) => writeLocalFile(`large/${name}`, ""));
  runAsColleague(["put", "-r", "--jobs", "64", "local/large", "large"]);
  const proxy = await openThroughProxy(context);
  await openDirectory("large");
  await waitForText(/^5,000 items$/);
  await page.getByLabel("Filter names").fill("T-4999");
  await waitForText("1 of 5,000 items");
  runAsColleague(["append", "large/point-4999"], "new");
  await waitForText("3 B", findEntry("point-4999"));
  assert.ok(proxy.replies.filter(({ status }) => status === 304).length >= 4, "unchanged pages are transferred again");

  await page.getByLabel("Filter names").fill("");
  await waitUntil(() =>
    page.evaluate(() => (scrollTo(0, 1e9), document.querySelectorAll("#entries tr").length === 5000)),
  );
  assert.deepEqual(await page.locator("#entries .primary-cell").allTextContents(), names);

  const problem = JSON.stringify({ code: "unavailable", detail: "no holder answered" });
  proxy.intercept = ({ url }, response) => url.startsWith("/v1/files/") && response.writeHead(503).end(problem);
  await page.locator("#entries tr:last-child button").first().click();
  const message = page.locator("#action-text", { hasText: "Cannot download large/point-4999: no holder answered" });
  const { y, height } = await message.boundingBox();
  assert.ok(y >= 0 && y + height <= page.viewportSize().height, `the message is at ${y}`);
});

test("a listing that is behind still downloads the newest version", async (context) => {
  createFiles("behind/a");
  const proxy = await openThroughProxy(context);
  await openDirectory("behind");
  proxy.intercept = ({ url }, response) => url.startsWith("/v1/dirs/") && response.writeHead(304).end();
  const oldInfo = runAsColleague(["ls", "--json", "behind/a"]);
  runAsColleague(["append", "behind/a"], "!");
  await catchUp("behind");
  assert.equal((await downloadRow(findEntry("a"))).content, "behind/a!");

  // So does a peer that is behind.
  proxy.intercept = ({ url }, response) =>
    url.startsWith("/v1/info/") && !url.includes("latest") && response.end(oldInfo);
  assert.equal((await downloadRow(findEntry("a"))).content, "behind/a!");
});

test("entries are renamed, moved, deleted and brought back", async () => {
  createFiles("job/a.csv", "job/b.csv", "job/raw/day/c.las", "job/target/b.csv");
  await openDirectory("job");
  await applyToEntries("Rename", "a.csv");
  await answerQuestion("first.csv");
  await applyToEntries("Move", "first.csv", "b.csv", "raw");
  await page.getByRole("link", { name: "target/" }).click();
  await clickButton("Move 3 items here");
  await waitForText("Moved 2 items. 1 failed: job/b.csv: job/target/b.csv exists");
  const expected = ["b.csv", "first.csv", "raw/", "raw/day/", "raw/day/c.las"];
  assert.deepEqual(listLatest("job/target"), expected);

  await applyToEntries("Delete", "first.csv", "raw");
  await answerQuestion();
  await waitForText("Deleted 2 items");
  assert.deepEqual(listLatest("job/target"), ["b.csv"]);
  await page.getByLabel("Show deleted").check();
  await waitForText("deleted", findEntry("raw"));
  await applyToEntries("Restore deleted", "all");
  await waitForText("Restored 2 items");
  assert.deepEqual(listLatest("job/target"), expected);
});

test("files, a shapefile and a tree are moved into a volume", async () => {
  const names = ["a.csv", "b.dbf", "b.shp", "raw/day/c.las"];
  createFiles(...names.map((name) => `leaving/${name}`));
  await startCommand("--peer", "perth-1", "volume", "create", "archive");
  await openDirectory("leaving");
  await applyToEntries("Move", "a.csv", "b.shp", "raw");
  await openDirectory("archive");
  await clickButton("Move 3 items here");
  await waitForText("Moved 4 items.");
  assert.deepEqual(listLatest("archive"), ["a.csv", "b.dbf", "b.shp", "raw/", "raw/day/", "raw/day/c.las"]);
  assert.deepEqual(listLatest("leaving"), []);
});

test("a move into a volume asks before it merges directories, and counts what it has moved", async () => {
  await startCommand("--peer", "perth-1", "volume", "create", "vault");
  createFiles(...["a", "b", "c", "taken"].map((name) => `merging/job/${name}`));
  await openDirectory("vault");
  createFiles("vault/job/taken");
  const moveDirectory = async () => {
    await openDirectory("merging");
    await applyToEntries("Move", "job");
    await openDirectory("vault");
    await clickButton("Move 1 item here");
    await waitForText(/^Merge merging\/job into|^Moved \d items?\./);
  };
  await moveDirectory();
  assert.deepEqual(listLatest("vault/job"), ["taken"]);
  await clickButton("Cancel", page.locator("#question"));
  await waitForText("Moved 0 items. 1 failed: merging/job: vault/job exists");
  await moveDirectory();
  await answerQuestion();
  await waitForText(/^Moved 3 items\. 1 failed: .*vault\/job\/taken exists/);
  assert.deepEqual(listLatest("merging/job"), ["taken"]);
});

test("the parts of a shapefile are moved only if all of them can be", async () => {
  const names = ["a.dbf", "a.shp", "b.dbf", "b.shp", "c.dbf", "c.shp"];
  createFiles(...names.map((name) => `maps/${name}`), "maps/target/b.dbf");
  await startCommand("--peer", "kiruna-1", "lock", "--ttl", "5m", "maps/a.shp", "--", "sh", "-c", "echo locked; cat");
  await openDirectory("maps");
  await applyToEntries("Move", ...names);
  await page.getByRole("link", { name: "target/" }).click();
  await clickButton("Move 6 items here");
  await waitForText(/^Moved \d items\./);
  assert.deepEqual(listLatest("maps/target"), ["b.dbf", "c.dbf", "c.shp"]);
});

test("an outage after the first change leaves no part of a shapefile behind", async (context) => {
  const proxy = await openThroughProxy(context);
  const failAfterFirstChange = () => {
    let changeCount = 0;
    proxy.intercept = ({ method, socket }) => method !== "GET" && ++changeCount > 1 && socket.destroy();
  };
  const names = ["a.dbf", "a.prj", "a.shp", "a.shx"];
  createFiles(...names.map((name) => `outage/${name}`), "outage/target/notes.txt");
  await openDirectory("outage");
  failAfterFirstChange();
  await applyToEntries("Move", "a.dbf", "a.prj", "a.shx");
  await page.getByRole("link", { name: "target/" }).click();
  await clickButton("Move 3 items here");
  await waitForText(/^Moved \d items?\./);
  assert.deepEqual(listLatest("outage/target"), [...names, "notes.txt"]);
  failAfterFirstChange();
  await applyToEntries("Delete", ...names);
  await answerQuestion();
  await waitForText(/^Deleted \d items?\./);
  assert.deepEqual(listLatest("outage"), ["target/", "target/notes.txt"]);
});

test("a search finds names in subdirectories", async () => {
  createFiles("search/north/Scan 1.LAS", "search/north/notes.txt", "search/scan 2.las");
  await openDirectory("search");
  await page.getByLabel("Filter names").fill("*.las");
  await page.keyboard.press("Enter");
  await waitForText("2 results");
  assert.equal((await downloadRow(findEntry("Scan 1"))).content, "search/north/Scan 1.LAS");
});

test("a name that would leave its directory is refused", async () => {
  for (const name of ["../../files/x", ".."]) {
    await clickButton("New directory");
    await answerQuestion(name);
    await waitForText(`"${name}" is not a valid name`);
  }
  assert.doesNotMatch(runAsColleague(["ls", "--consistency", "latest"]), /^x/m);
});

test("a refresh keeps the keyboard focus, and a narrow window the author", async () => {
  createFiles("focus/b.txt");
  await page.setViewportSize({ width: 500, height: 720 });
  await openDirectory("focus");
  await findEntry("b.txt").getByText("History").focus();
  createFiles("focus/a.txt");
  runAsColleague(["append", "focus/b.txt"], "!");
  await waitForText("12 B", findEntry("b.txt"));
  await waitForText("ben", findEntry("a.txt"));
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  await page.keyboard.press("Enter");
  await waitForText("History of focus/b.txt");
  await clickButton("Close");
});

test("names stay text, a pin follows a rename, and an admin ends a lease", async () => {
  const name = '<img src=x onerror="alert(1)">.las';
  runAsColleague(["append", `pins/old/${name}`], "points");
  await openDirectory("pins");
  await applyToEntries("Keep offline", "old");
  await waitForText("available offline", findEntry("old"));
  runAsColleague(["mv", "pins/old", "pins/new"]);
  await page.locator("#pins", { hasText: /^pins\/newAvailable offline6 BUnpin$/ }).waitFor();

  await openDirectory("pins/new");
  await startCommand(
    "--peer",
    "kiruna-1",
    "lock",
    "--ttl",
    "1m",
    `pins/new/${name}`,
    "--",
    "sh",
    "-c",
    "echo locked; exec cat",
  );
  await waitForText("locked by ben on kiruna-1", findEntry(name));
  assert.equal(await page.locator("img").count(), 0);
  await applyToEntries("Unlock", name);
  await answerQuestion();
  await waitForText("available offline", findEntry(name));
});

test("a pin that lacks a file has no full bar", async (context) => {
  const proxy = await openThroughProxy(context);
  const pins = [{ path: "maps", total_bytes: 6, local_bytes: 6, complete: false }];
  proxy.intercept = ({ url }, response) => url === "/v1/pins" && response.end(JSON.stringify({ pins }));
  await waitForText("Incomplete: some files");
  assert.equal(await page.locator("#pins progress").getAttribute("value"), null);
});

test("a listing from the peer's stored state has a notice", async (context) => {
  const proxy = await openThroughProxy(context);
  createFiles("stored/plan.txt");
  await openDirectory("stored");
  const notice = page.locator("#old-listing-notice");
  await findEntry("plan.txt").waitFor();
  assert.equal(await notice.isVisible(), false);
  proxy.intercept = ({ url }, response) =>
    url.startsWith("/v1/dirs") &&
    !url.includes("consistency=offline") &&
    response.writeHead(503).end(JSON.stringify({ code: "catching_up" }));
  await notice.waitFor();
  proxy.intercept = () => false;
  await notice.waitFor({ state: "hidden" });
});
