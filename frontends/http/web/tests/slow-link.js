/** The page of a laptop behind a geostationary link. `meshdrive-testbed` provides the drive and emulates the link. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { before, test } from "node:test";
import {
  chooseUpload,
  clickButton,
  downloadRow,
  env,
  findEntry,
  openDirectory,
  page,
  readLatest,
  runAsColleague,
  selectPeers,
  waitForText,
} from "./support.js";

before(() => {
  env.MESHDRIVE_CLUSTER_DIR = process.env.MESHDRIVE_CLUSTER_DIR;
  return selectPeers("laptop-3", "laptop-0");
});

test("a file is downloaded, edited, kept beside a colleague's save and restored", async () => {
  const { sites } = JSON.parse(runAsColleague(["status", "--json"]));
  assert.ok((await page.locator("#identity").innerText()).endsWith(sites.find(({ link }) => link === "geo").name));
  const [original, edit] = [0, 1].map(() => randomBytes(1 << 20).toString("base64"));
  runAsColleague(["put", "-", "job/scan.las"], original);
  await openDirectory("job");
  assert.ok((await downloadRow(findEntry("scan.las"))).content === original);
  await chooseUpload("scan.las", edit);
  await waitForText("Saved as version 2");
  assert.ok(readLatest("job/scan.las") === edit);

  runAsColleague(["append", "job/scan.las"], "more");
  await chooseUpload("scan.las", "stale");
  await clickButton("Keep both");
  await waitForText("2 saved");
  await clickButton("History", findEntry("scan.las"));
  await clickButton("Restore", page.locator("#versions tr").last());
  await waitForText("Restored version 1 as version 4");
  assert.ok(readLatest("job/scan.las") === original);
});
