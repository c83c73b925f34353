/** Versions, changes and past trees. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  answerQuestion,
  catchUp,
  clickButton,
  createFiles,
  downloadRow,
  findEntry,
  openDirectory,
  page,
  readLatest,
  runAsColleague,
  startLocalDrive,
  url,
  waitForText,
  writeLocalFile,
} from "./support.js";

before(startLocalDrive);

test("a history of 1,100 versions opens at the newest, and is refreshed by a refused restore", async () => {
  const headers = { Authorization: `Bearer ${url.split("=")[1]}` };
  const appendLines = async () => {
    for (let index = 0; index < 55; index++) {
      const response = await fetch(new URL("/v1/files/gps.log?timeout_ms=60000", url), {
        method: "POST",
        headers,
        body: "x",
      });
      assert.ok(response.ok, await response.text());
    }
  };
  await Promise.all(Array.from({ length: 20 }, appendLines));
  await clickButton("History", findEntry("gps.log"));
  const rows = page.locator("#versions tr");
  assert.match(await rows.first().innerText(), /^1100\s.*current/s);
  await clickButton("Earlier versions");
  assert.match(await rows.nth(100).innerText(), /^1000\s/);

  runAsColleague(["append", "gps.log"], "y");
  await clickButton("Restore", rows.nth(1));
  await waitForText("Not restored: the base version is stale: ben saved version 1101");
  await clickButton("Restore", rows.nth(2));
  await waitForText("Restored version 1099 as version 1102");
  assert.equal(readLatest("gps.log"), "x".repeat(1099));
});

test("a version from before a rename is downloaded and restored", async () => {
  createFiles("old/plan.dwg");
  runAsColleague(["put", "--force", "-", "old/plan.dwg"], "damaged");
  runAsColleague(["mv", "old/plan.dwg", "new/plan.locked"]);
  await openDirectory("new");
  await clickButton("History", findEntry("plan.locked"));
  await waitForText("Moved from old/plan.dwg");
  const firstVersion = page.locator("#versions tr").last();
  assert.deepEqual(await downloadRow(firstVersion), { name: "plan.dwg", content: "old/plan.dwg" });
  await clickButton("Restore", firstVersion);
  await waitForText("Restored version 1");
  assert.equal(readLatest("new/plan.locked"), "old/plan.dwg");
});

test("a member's changes are listed, and the tree is restored to before the first", async () => {
  await openDirectory("job");
  await page.locator("#file-input").setInputFiles(["a", "b"].map((name) => writeLocalFile(`job/${name}`, name)));
  await waitForText("2 saved");
  runAsColleague(["put", "--force", "-", "job/a"], "damaged");
  runAsColleague(["mv", "job/a", "job/a.locked"]);
  runAsColleague(["rm", "job/b"]);
  await catchUp("job");
  await page.getByRole("link", { name: "Changes" }).click();
  await waitForText(/^\d+ changes?$/);
  await page.locator("#change-member").fill("ben");
  await page.getByLabel("Since").evaluate((input) => (input.value = "2020-01-01T00:00"));
  await clickButton("Show changes");
  await waitForText("3 changes");
  await clickButton("View before", page.locator("#change-rows tr").last());
  await findEntry(/^b$/).waitFor();
  assert.equal((await downloadRow(findEntry(/^a$/))).content, "a");
  await clickButton("Restore to this time");
  await waitForText("This restores 2 items and deletes 1");
  runAsColleague(["append", "job/new"], "saved during the question");
  await answerQuestion();
  await waitForText("Files have changed since the last question. This restores 2 items and deletes 2");
  assert.equal(readLatest("job/new"), "saved during the question");
  await answerQuestion();
  await waitForText("Restored 2 items and deleted 2");
  runAsColleague(["check", "local/job", "job"]);
});

test("the restore of a part of a shapefile restores the other parts", async () => {
  const names = ["sites.shp", "sites.dbf"];
  for (const content of ["first", "second"]) {
    runAsColleague(["put", "--atomic", ...names.map((name) => writeLocalFile(name, content)), "maps/"]);
  }
  await openDirectory("maps");
  await clickButton("History", findEntry("sites.dbf"));
  await clickButton("Restore", page.locator("#versions tr").last());
  await waitForText("Restored version 1 as version 3");
  assert.equal(readLatest("maps/sites.shp"), "first");
});

/** Saves two versions of a shapefile in `directory`, and returns a time between them. */
async function createShapefileVersions(directory) {
  const saveParts = (content) => {
    const paths = ["sites.shp", "sites.dbf"].map((name) => writeLocalFile(`${directory}/${name}`, content));
    runAsColleague(["put", "--atomic", ...paths, `${directory}/`]);
  };
  saveParts("first");
  const time = new Date().toISOString();
  saveParts("second");
  await openDirectory(directory);
  return time;
}

test("the restore of a shapefile to a time keeps a save that was made during its question", async () => {
  const at = await createShapefileVersions("asked");
  await page.evaluate((at) => void (location.hash = `path=asked&at=${at}`), at);
  await clickButton("Restore", findEntry("sites.shp"));
  await waitForText("The other parts of a shapefile are restored too");
  runAsColleague(["put", "--force", "-", "asked/sites.dbf"], "third");
  await answerQuestion();
  await waitForText(/Restored \d parts|Not restored/);
  assert.deepEqual(["asked/sites.shp", "asked/sites.dbf"].map(readLatest), ["second", "third"]);
  await clickButton("Restore", findEntry("sites.shp"));
  await answerQuestion();
  await waitForText("Restored 2 parts");
  assert.deepEqual(["asked/sites.shp", "asked/sites.dbf"].map(readLatest), ["first", "first"]);
});

test("the restore of a version keeps another part that was saved while the history was open", async () => {
  await createShapefileVersions("listed");
  await clickButton("History", findEntry("sites.shp"));
  await waitForText("current");
  runAsColleague(["put", "--force", "-", "listed/sites.dbf"], "third");
  await clickButton("Restore", page.locator("#versions tr").last());
  await waitForText(/Restored version|Not restored/);
  assert.equal(readLatest("listed/sites.dbf"), "third");
  await waitForText("Not restored: listed/sites.dbf");
  await clickButton("Restore", page.locator("#versions tr").last());
  await waitForText("Restored version 1");
  assert.equal(readLatest("listed/sites.dbf"), "first");
});
