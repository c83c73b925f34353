/** An admin's view of a peer that has changed many files. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  answerQuestion,
  clickButton,
  listLatest,
  page,
  readLatest,
  runAsColleague,
  startLocalDrive,
  url,
  waitForText,
  writeLocalFile,
} from "./support.js";

before(startLocalDrive);

test("a mass change is shown, undone without a later save, and dismissed", async () => {
  const names = Array.from({ length: 120 }, (_, index) => `file-${index}`);
  const headers = { Authorization: `Bearer ${url.split("=")[1]}` };
  const appendText = async (name, body) => {
    const target = new URL(`/v1/files/jobs/north/${name}?timeout_ms=60000`, url);
    const response = await fetch(target, { method: "POST", headers, body });
    assert.ok(response.ok, await response.text());
  };
  await Promise.all(names.map((name) => appendText(name, "plain")));
  runAsColleague(["put", "--force", ...names.map((name) => writeLocalFile(name, "encrypted")), "jobs/north/"]);
  runAsColleague(["mv", "jobs/north/file-1", "jobs/north/file-1.locked"]);
  await appendText("file-0", " and repaired");

  await page.getByRole("link", { name: "Needs attention" }).click();
  await waitForText(/ben has made 120 overwrites, 1 rename and 0 deletions on .* in \/jobs\/north$/);
  await waitForText("meshdrive restore -r /jobs/north --member ben --since");
  await clickButton("Undo these changes");
  await waitForText("keep jobs/north/file-0:");
  await answerQuestion();
  await waitForText("Restored 119 items and deleted 1. Kept 1 item");
  assert.deepEqual(
    ["file-0", "file-1"].map((name) => readLatest(`jobs/north/${name}`)),
    ["encrypted and repaired", "plain"],
  );
  assert.doesNotMatch(String(listLatest("jobs/north")), /locked/);

  await page.getByRole("link", { name: "Show changes" }).click();
  await clickButton("Undo the changes of ben");
  await waitForText("Nothing is left to undo. Kept 1 item");
  await page.getByRole("link", { name: "Health" }).click();
  await clickButton("End this report");
  await page.locator("#mass-changes .notice").waitFor({ state: "detached" });
});
