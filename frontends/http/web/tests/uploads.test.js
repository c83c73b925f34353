/** Uploads, and the rule of base versions. */

import { mkdirSync, utimesSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import assert from "node:assert/strict";
import { before, test } from "node:test";
import { openThroughProxy } from "./proxy.js";
import {
  answerQuestion,
  catchUp,
  chooseUpload,
  clickButton,
  createFiles,
  downloadRow,
  findEntry,
  isFirefox,
  listLatest,
  openDirectory,
  page,
  readLatest,
  runAsColleague,
  startLocalDrive,
  waitForText,
  writeLocalFile,
} from "./support.js";

before(startLocalDrive);

test("a file is uploaded with its date into a new directory, and downloaded", async () => {
  await clickButton("New directory");
  await answerQuestion("line #4");
  await page.getByRole("link", { name: "line #4/" }).click();
  await waitForText("This directory is empty");
  const path = writeLocalFile("50% mätt.csv", "x,y\n");
  utimesSync(path, 1e9, 1e9);
  await page.locator("#file-input").setInputFiles(path);
  await waitForText("Saved as version 1");
  assert.equal(readLatest("line #4/50% mätt.csv"), "x,y\n");
  assert.equal(JSON.parse(runAsColleague(["ls", "--json", "--consistency", "latest", "line #4"])).modified_ns, 1e18);
  const { name, content } = await downloadRow(findEntry("mätt"));
  assert.deepEqual([name, content], [isFirefox ? "50_ mätt.csv" : "50% mätt.csv", "x,y\n"]);
});

test("an edit of the newest version is saved, and one of a stale version is a conflict", async () => {
  createFiles("turns/plan.dwg");
  await openDirectory("turns");
  await downloadRow(findEntry("plan.dwg"));
  for (const version of [2, 3]) {
    await chooseUpload("plan.dwg", `edit ${version}`);
    await waitForText(`Saved as version ${version}`);
  }
  runAsColleague(["append", "turns/plan.dwg"], " and ben's");
  await chooseUpload("plan.dwg", "stale edit");
  await waitForText("Conflict: ben saved version 4");
  await clickButton("Keep both");
  await waitForText("3 saved");
  assert.equal(readLatest("turns/plan.dwg"), "edit 3 and ben's");
  assert.equal(readLatest("turns/plan (copy by ana).dwg"), "stale edit");

  await downloadRow(findEntry("plan.dwg"));
  await chooseUpload("plan.dwg", "merged: edit 3 and ben's");
  await waitForText("Saved as version 5");
  assert.equal(listLatest("turns").length, 2);
});

test("an upload after downloads of two versions keeps a copy of the colleague's", async () => {
  createFiles("both/a.txt");
  await openDirectory("both");
  await downloadRow(findEntry("a.txt"));
  runAsColleague(["append", "both/a.txt"], "!");
  await catchUp("both");
  await downloadRow(findEntry("a.txt"));
  const path = writeLocalFile("a.txt", "older than both downloads");
  utimesSync(path, 1e9, 1e9);
  await page.locator("#file-input").setInputFiles(path);
  await clickButton("Skip");
  await chooseUpload("a.txt", "edit");
  await waitForText("Saved as version 3");
  assert.equal(readLatest("both/a (version 2 by ben).txt"), "both/a.txt!");
});

test("an edit of the last upload is a conflict, although the colleague's version was downloaded", async () => {
  createFiles("viewed/other");
  await openDirectory("viewed");
  await chooseUpload("plan.txt", "old\n");
  await waitForText("Saved as version 1");
  runAsColleague(["append", "viewed/plan.txt"], "ben\n");
  await catchUp("viewed");
  await downloadRow(findEntry("plan.txt"));
  await chooseUpload("plan.txt", "old\nana\n");
  await waitForText("Conflict: ben saved version 2");
  await clickButton("Skip");
  await chooseUpload("plan.txt", "old\nben\nana\n");
  await waitForText("Saved as version 3");
  assert.deepEqual(listLatest("viewed"), ["other", "plan.txt"]);
});

for (const hasRecord of [true, false]) {
  test(`a cancelled download is no read, ${hasRecord ? "with" : "without"} a record of the file`, async () => {
    const directory = `unread-${hasRecord}`;
    const [path, first] = [`${directory}/plan.txt`, "north 10\nsouth 20\neast 30\nwest 40\n"];
    await openDirectory(directory);
    if (hasRecord) {
      await chooseUpload("plan.txt", first);
      await waitForText("Saved as version 1");
    } else {
      runAsColleague(["put", "-", path], first);
    }
    const second = first.replace("10", "11").replace("40", "41");
    runAsColleague(["put", "--force", "-", path], second);
    await catchUp(directory);
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      clickButton("Download", findEntry("plan.txt")),
    ]);
    await download.cancel();
    // It has one of the colleague's two changes by chance, so the comparison proves nothing.
    await chooseUpload("plan.txt", `${first.replace("10", "11")}depth 5\n`);
    await waitForText("Saved as version 3");
    assert.deepEqual(listLatest(directory), ["plan (version 2 by ben).txt", "plan.txt"]);
    assert.equal(readLatest(`${directory}/plan (version 2 by ben).txt`), second);
  });
}

test("taking turns leaves no copy in a browser without a record, also after a rename", async () => {
  runAsColleague(["put", "-", "first-turn/draft.txt"], "north 10\n");
  runAsColleague(["append", "first-turn/draft.txt"], "south 20\n");
  runAsColleague(["mv", "first-turn/draft.txt", "first-turn/plan.txt"]);
  await openDirectory("first-turn");
  const { content } = await downloadRow(findEntry("plan.txt"));
  await chooseUpload("plan.txt", `${content}east 30\n`);
  await waitForText("1 saved");
  assert.deepEqual(listLatest("first-turn"), ["plan.txt"]);
});

test("an upload does not continue one whose name differs in case or Unicode form", async () => {
  await openDirectory("spelling");
  const pairs = [
    ["Report.txt", "report.txt"],
    ["m\u00e4tt.txt", "ma\u0308tt.txt"],
  ];
  for (const [index, [name, otherName]] of pairs.entries()) {
    await chooseUpload(name, "first file");
    await waitForText(`${index + 1} saved`);
    await chooseUpload(otherName, "second file");
    await waitForText(new RegExp(`${index + 2} saved|needs your decision`));
    assert.equal(readLatest(`spelling/${name}`), "first file");
    await clickButton("Skip");
  }
});

test("every part of a shapefile is a conflict if one is stale", async () => {
  const names = ["sites.shp", "sites.shx", "sites.dbf"];
  const uploadParts = (content) =>
    page.locator("#file-input").setInputFiles(names.map((name) => writeLocalFile(name, content)));
  createFiles(...names.map((name) => `parts/${name}`));
  await openDirectory("parts");
  for (const name of names) {
    await downloadRow(findEntry(name));
  }
  await uploadParts("current");
  await waitForText("3 saved");
  runAsColleague(["append", "parts/sites.dbf"], " and ben's");
  await uploadParts("stale");
  await page.getByText("Conflict: ben saved version 3 of sites.dbf").nth(2).waitFor();
  assert.equal(readLatest("parts/sites.shp"), "current");
});

test("a part of a shapefile is stale also if its new version has no higher number", async () => {
  createFiles("swap/sites.shp", "swap/sites.dbf");
  await openDirectory("swap");
  await downloadRow(findEntry("sites.dbf"));
  runAsColleague(["mv", "swap", "swap.old"]);
  runAsColleague(["put", "-", "swap/sites.dbf"], "ben's table");
  runAsColleague(["put", "-", "swap/sites.shp"], "ben's shapes");
  await catchUp("swap");
  await page.reload();
  await openDirectory("swap");
  await downloadRow(findEntry("sites.shp"));
  await chooseUpload("sites.shp", "edited");
  await waitForText("Conflict: ben saved version 1 of sites.dbf");
});

test("an upload replaces only the version that the user confirmed", async () => {
  runAsColleague(["append", "plan.dwg"], "first");
  await chooseUpload("plan.dwg", "mine");
  await waitForText("This name exists: ben saved version 1");
  runAsColleague(["append", "plan.dwg"], " second");
  await clickButton("Replace");
  await waitForText("ben saved version 2");
  assert.equal(readLatest("plan.dwg"), "first second");
  await clickButton("Replace");
  await waitForText("Saved as version 3");
  assert.equal(readLatest("plan.dwg"), "mine");
});

test("the second click of a double click does not answer the next question", async () => {
  createFiles("double/plan.dwg");
  await openDirectory("double");
  await chooseUpload("plan.dwg", "mine");
  await waitForText("ben saved version 1");
  runAsColleague(["append", "double/plan.dwg"], "!");
  await clickButton("Replace");
  await waitForText("ben saved version 2");
  await page.getByRole("button", { name: "Replace", exact: true }).dispatchEvent("click", { detail: 2 });
  await clickButton("Keep both");
  await waitForText("1 saved");
  assert.equal(readLatest("double/plan.dwg"), "double/plan.dwg!");
});

test("a file that is overwritten during its upload saves nothing", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("torn");
  const path = writeLocalFile("scan.las", Buffer.alloc(64 << 20, "a"));
  utimesSync(path, 1e9, 1e9);
  proxy.intercept = ({ method }) =>
    method === "PUT" && writeFileSync(path, Buffer.alloc(64 << 20, "b"), { flag: "r+" });
  await page.locator("#file-input").setInputFiles(path);
  await waitForText(/Choose it again|Saved as/);
  assert.deepEqual(listLatest("torn"), []);
});

test("an upload without a reply is reported as perhaps saved", async (context) => {
  const proxy = await openThroughProxy(context);
  proxy.intercept = (request) => request.method === "PUT" && request.destroy();
  await chooseUpload("unanswered.csv", "x");
  await waitForText("may or may not have been saved");
});

test("the page stops showing a peer as ready that does not answer", async (context) => {
  const proxy = await openThroughProxy(context);
  await page.locator("#readiness").waitFor();
  proxy.intercept = () => true;
  await page.locator("#readiness").waitFor({ state: "hidden" });
});

test("one undecided upload among 21 stays in view", async () => {
  createFiles("batch/0.csv");
  await openDirectory("batch");
  await page
    .locator("#file-input")
    .setInputFiles(Array.from({ length: 21 }, (_, index) => writeLocalFile(`${index}.csv`, "new")));
  await waitForText("20 saved, 1 needs your decision");
  assert.match(await page.locator("#uploads li").first().innerText(), /batch\/0.csv.*Keep both/s);
  await clickButton("Clear finished");
  assert.equal(await page.locator("#upload-summary").innerText(), "1 needs your decision");
  assert.equal(await page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true }))), false);
  page.on("dialog", (dialog) => dialog.accept());
  await page.reload();
  await waitForText("Upload again: batch/0.csv");
});

test("many small uploads share requests, and survive the loss of one", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("many");
  const paths = Array.from({ length: 200 }, (_, index) => writeLocalFile(`many/${index}.csv`, "x".repeat(index)));
  let batchCount = 0;
  proxy.intercept = (request) => request.url === "/web/batches" && ++batchCount === 3 && request.socket.destroy();
  await page.locator("#file-input").setInputFiles(paths);
  await waitForText("200 saved");
  runAsColleague(["check", dirname(paths[0]), "many"]);
  const requestCount = proxy.replies.filter(({ url }) => /^\/(web\/batches|v1\/(files|info)\/many\/)/.test(url)).length;
  assert.ok(requestCount < 200, `400 calls took ${requestCount} requests`);
});

test("a long upload continues by itself after an outage", async (context) => {
  const proxy = await openThroughProxy(context);
  proxy.intercept = (request) => request.method === "PUT" && request.destroy();
  await chooseUpload("scan.las", "point\n".repeat(1 << 20));
  await waitForText("Interrupted, will continue");
  proxy.intercept = () => false;
  await waitForText("Saved as version 1");
  assert.equal(readLatest("scan.las").length, 6 << 20);
});

test("cancelled uploads save nothing", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("cancelled");
  const isStalled = new Promise((resolve) => (proxy.intercept = ({ method }) => method === "PUT" && !resolve()));
  const paths = ["a", "b", "c", "d"].map((name) => writeLocalFile(name, Buffer.alloc(32 << 20)));
  await page.locator("#file-input").setInputFiles(paths);
  await isStalled;
  await clickButton("Cancel all");
  await waitForText("4 cancelled");
  assert.deepEqual(listLatest("cancelled"), []);
});

test(
  "a chosen and a dropped directory are uploaded",
  { skip: isFirefox && "its driver cannot supply directories" },
  async () => {
    // A browser reads a directory 100 entries at a time.
    const paths = Array.from({ length: 101 }, (_, index) => writeLocalFile(`day 1/raw/${index}`, String(index)));
    const root = dirname(dirname(paths[0]));
    await openDirectory("chosen");
    await page.locator("#directory-input").setInputFiles(root);
    await waitForText("101 saved");
    runAsColleague(["check", root, "chosen/day 1"]);

    mkdirSync(join(root, "empty"));
    await openDirectory("dropped");
    const session = await page.context().newCDPSession(page);
    for (const type of ["dragEnter", "dragOver", "drop"]) {
      await session.send("Input.dispatchDragEvent", {
        type,
        x: 500,
        y: 600,
        data: { items: [], files: [root], dragOperationsMask: 1 },
      });
    }
    await waitForText("203 saved");
    runAsColleague(["check", root, "dropped/day 1"]);
  },
);
