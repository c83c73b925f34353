/** What the page does while a colleague changes the same files, and while its peer does not answer. */

import assert from "node:assert/strict";
import { request as createRequest } from "node:http";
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
  listLatest,
  openDirectory,
  page,
  readLatest,
  runAsColleague,
  spawnCommand,
  startLocalDrive,
  url,
  waitForText,
  waitUntil,
  writeLocalFile,
} from "./support.js";

before(startLocalDrive);

test("a cancelled download does not make an edit of a large older version current", async () => {
  await openDirectory("large");
  await chooseUpload("scan.las", Buffer.alloc(20 << 20, "a"));
  await waitForText("Saved as version 1");
  runAsColleague(["append", "large/scan.las"], "ben");
  await catchUp("large");
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton("Download", findEntry("scan.las"))]);
  await download.cancel();
  await chooseUpload("scan.las", Buffer.alloc(20 << 20, "b"));
  await waitForText("scan (version 2 by ben).las is kept");
  assert.ok(readLatest("large/scan (version 2 by ben).las").endsWith("aben"));

  await waitForText("conflict: ben and ana");
  await clickButton("History", findEntry(/^scan.las$/));
  await waitForText("replaced ben's version, base doubtful");
  await clickButton("Close");
  await page.getByRole("link", { name: "Conflicts" }).click();
  await waitForText("ben's content, beside ana's in large/scan.las");
  await clickButton("Delete", page.locator("#conflict-rows"));
  await answerQuestion();
  await waitForText("0 open conflicts");
  assert.deepEqual(listLatest("large"), ["scan.las"]);
});

test("uploads whose replies are lost are reported as saved, once each", async (context) => {
  const proxy = await openThroughProxy(context);
  await openDirectory("lost");
  proxy.intercept = (request, _, { body, saveCount }) => {
    const { method, headers } = request;
    const dropReply = (reply) => reply.resume() && request.socket.destroy();
    return saveCount > 0 && body.pipe(createRequest(new URL(request.url, url), { method, headers }, dropReply));
  };
  await page.locator("#file-input").setInputFiles(["a", "b", "c", "d"].map((name) => writeLocalFile(name, name)));
  await waitUntil(() => listLatest("lost").length === 4);
  proxy.intercept = () => false;
  await waitForText("4 saved");
  assert.equal(await page.getByText("Saved as version 1").count(), 4);
});

test("an upload follows the rename of its directory, and asks after its deletion", async (context) => {
  const proxy = await openThroughProxy(context);
  const uploadDuring = async (args) => {
    // A batch has at most 64 saves, so some precede the command.
    let totalCount = 0;
    proxy.intercept = (_request, _response, { saveCount }) =>
      totalCount < 70 && (totalCount += saveCount) >= 70 && void runAsColleague(args);
    const names = Array.from({ length: 150 }, (_, index) => `${args[0]}-${index}`);
    await page.locator("#file-input").setInputFiles(names.map((name) => writeLocalFile(name, name)));
  };
  await openDirectory("survey");
  await uploadDuring(["mv", "survey", "survey 2"]);
  await waitForText("150 saved");
  await page.getByText("survey was renamed to survey 2").first().waitFor();
  assert.equal(listLatest("survey 2").length, 150);
  assert.throws(() => listLatest("survey"));

  runAsColleague(["rm", "-r", "survey 2"]);
  await chooseUpload("late", "x");
  await waitForText("The directory survey was renamed or deleted");
  await clickButton("Create again");
  await waitForText("151 saved");
  assert.deepEqual(listLatest("survey"), ["late"]);
});

test("an upload or restore under a renamed name asks first", async () => {
  createFiles("names/draft.txt");
  runAsColleague(["append", "names/draft.txt"], "!");
  await openDirectory("names");
  await downloadRow(findEntry("draft.txt"));
  await clickButton("History", findEntry("draft.txt"));
  await waitForText("current");
  runAsColleague(["mv", "names/draft.txt", "names/final.txt"]);
  await waitForText("Moved from names/draft.txt");
  await clickButton("Restore", page.locator("#versions tr").last());
  await waitForText("ben renamed names/draft.txt to names/final.txt", page.locator("#question"));
  await clickButton("Cancel");
  await clickButton("Close");
  await chooseUpload("draft.txt", "edit");
  await waitForText("ben renamed names/draft.txt to names/final.txt", page.locator("#uploads"));
  assert.deepEqual(listLatest("names"), ["final.txt"]);
});

test("a deletion that meets a lease counts what it has deleted", async () => {
  createFiles(...["a", "b", "c", "held"].map((name) => `partial/job/${name}`));
  const holder = spawnCommand(["--peer", "kiruna-1", "lock", "partial/job/held", "--", "cat"]);
  await openDirectory("partial/job");
  await waitForText("locked by ben");
  await openDirectory("partial");
  await page.getByLabel("Select job").check();
  await clickButton("Delete");
  await answerQuestion();
  await waitForText(/Deleted 3 items\. 1 failed: .*held/);
  holder.stdin.end();
});

test("the view before a directory's deletion has its files, and changes go beyond one page", async () => {
  const paths = Array.from({ length: 520 }, (_, index) => writeLocalFile(`many/${index}`, "x"));
  runAsColleague(["put", "-r", "local/many", "past/many"]);
  runAsColleague(["rm", "-r", "past/many"]);
  await openDirectory("past");
  await page.evaluate(() => void (location.hash = "view=changes&path=past&since=2020-01-01"));
  await waitForText(/^1,04\d changes$/);
  await clickButton("View before", page.locator("#change-rows tr").first());
  await clickButton("Restore to this time");
  await answerQuestion();
  await waitForText("Restored 521 items");
  assert.equal(listLatest("past/many").length, paths.length);
});

test("a restore keeps a save that was made while its question was open", async () => {
  createFiles("question/a", "question/b");
  const at = new Date().toISOString();
  ["a", "b"].forEach((name) => runAsColleague(["append", `question/${name}`], " damaged"));
  await openDirectory("question");
  await page.evaluate((at) => void (location.hash = `path=question&at=${at}`), at);
  await clickButton("Restore to this time");
  await waitForText("This restores 2 items");
  runAsColleague(["put", "--force", "-", "question/a"], "saved during the question");
  await answerQuestion();
  await waitForText(/Restored 1 item and deleted 0\. 1 failed: question\/a/);
  assert.deepEqual(["question/a", "question/b"].map(readLatest), ["saved during the question", "question/b"]);
});

test("search results follow a colleague's saves", async () => {
  createFiles("found/deep/one.csv");
  await openDirectory("found");
  await page.getByLabel("Filter names").fill("csv");
  await clickButton("Search subdirectories");
  await waitForText("1 result");
  createFiles("found/deep/two.csv");
  await waitForText("2 results");
});

test("a directory from the picker keeps its empty directories", async () => {
  await openDirectory("picked");
  await page.evaluate(async () => {
    const root = await (await navigator.storage.getDirectory()).getDirectoryHandle("day", { create: true });
    await root.getDirectoryHandle("empty", { create: true });
    await root.getFileHandle("notes", { create: true });
    window.showDirectoryPicker = async () => root;
  });
  await clickButton("Upload directory");
  await waitForText("2 saved");
  assert.deepEqual(listLatest("picked"), ["day/", "day/empty/", "day/notes"]);
});

test("each view and the history fit in 360 pixels", async () => {
  createFiles("narrow/a file with a rather long name.txt");
  runAsColleague(["append", "narrow/a file with a rather long name.txt"], "!");
  await page.setViewportSize({ width: 360, height: 640 });
  await openDirectory("narrow");
  const assertFits = async (selector) =>
    assert.equal(await page.locator(selector).evaluate((element) => element.scrollWidth - element.clientWidth), 0);
  await clickButton("History", findEntry("long name"));
  await waitForText("current");
  await assertFits("#history");
  await clickButton("Close");
  for (const [name, text] of [
    ["Changes", /\d+ changes?$/],
    ["Conflicts", "open conflict"],
    ["Health", "peers shown"],
    ["Members", "Remove"],
  ]) {
    await page.getByRole("link", { name, exact: true }).click();
    await page.getByText(text).locator("visible=true").first().waitFor();
    await assertFits("html");
  }
});
