/** The state of synchronized directories. */

import assert from "node:assert/strict";
import { dirname } from "node:path";
import { before, test } from "node:test";
import {
  createFiles,
  findEntry,
  openDirectory,
  page,
  spawnCommand,
  startCommand,
  startLocalDrive,
  waitForText,
  writeLocalFile,
} from "./support.js";

before(startLocalDrive);

test("a synchronized directory shows what is saved, locked and in conflict", async () => {
  createFiles("clean/a.csv", "edited/plan.dwg");
  for (const path of ["clean/b.csv", "edited/plan.dwg"]) {
    await openDirectory(dirname(path));
    spawnCommand(["sync", dirname(writeLocalFile(path, "local")), dirname(path)], "ignore");
  }
  const panel = page.locator("#syncs");
  await waitForText("1 in conflict", panel);
  assert.match(await panel.locator("li", { has: page.getByText(/^in conflict$/) }).innerText(), /edited\/plan/);

  await openDirectory("clean");
  await waitForText("2 saved, 0 pending, 0 in conflict", panel);
  await waitForText("synchronized", findEntry("b.csv"));
  await startCommand("--peer", "kiruna-1", "lock", "--ttl", "1m", "clean/a.csv", "--", "sh", "-c", "echo; exec cat");
  await waitForText(/^locked by ben$/, panel);
});
