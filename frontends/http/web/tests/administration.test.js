/** Signing in, members, health, and a peer without a network. */

import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import assert from "node:assert/strict";
import { before, test } from "node:test";
import { openThroughProxy } from "./proxy.js";
import {
  MESHDRIVE_BINARY,
  answerQuestion,
  chooseUpload,
  clickButton,
  createFiles,
  directory,
  downloadRow,
  env,
  findEntry,
  openDirectory,
  page,
  runAsColleague,
  servePage,
  spawnCommand,
  startLocalDrive,
  url,
  waitForText,
  waitUntil,
} from "./support.js";

before(startLocalDrive);

/** Each process has its own loopback address. */
function buildListenAddress(index) {
  const { pid } = process;
  return `127.${128 + (pid >> 16)}.${(pid >> 8) & 255}.${pid & 255}:${7500 + index}`;
}

test("the page needs the token, keeps it out of the address bar and shares it with new tabs", async () => {
  assert.doesNotMatch(page.url(), /token/);
  const tab = await page.context().newPage();
  await tab.goto(await page.getByRole("link", { name: "Health" }).evaluate((link) => link.href));
  await waitForText("6 of 6 peers shown", tab);
  await tab.close();

  for (const text of [url, url.split("=")[1]]) {
    await page.evaluate(() => localStorage.clear());
    assert.equal((await page.reload())?.status(), 401);
    await page.getByLabel("API token").fill("wrong");
    await page.keyboard.press("Enter");
    await waitForText("does not accept this token");
    await page.getByLabel("API token").fill(text);
    await page.keyboard.press("Enter");
    await waitForText("Upload files");
  }
  assert.equal(await page.evaluate(() => localStorage.length), 0);
});

test("another origin cannot call the API, even with the token", async () => {
  const headers = { Authorization: `Bearer ${url.split("=")[1]}`, Origin: "http://localhost:1" };
  const response = await fetch(new URL("/v1/status", url), { headers });
  assert.equal(response.status, 403);
  assert.equal(response.headers.get("access-control-allow-origin"), null);
});

test("the health view puts failures first among 2,400 peers", async (context) => {
  const proxy = await openThroughProxy(context);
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
  const replies = {
    "/v1/peers": { peers },
    "/v1/status": { ...JSON.parse(runAsColleague(["status", "--json"])), sites, problems },
  };
  proxy.intercept = ({ url }, response) => url in replies && response.end(JSON.stringify(replies[url]));
  await waitForText("peer-77 is unreachable.");
  await page.getByText("100 of 2400 peers shown").waitFor();
  assert.match(await page.locator("#sites li").first().innerText(), /site-17\s+3 of 4/);
  assert.match(await page.locator("#peers tr").first().innerText(), /peer-77.*unreachable/);
  await page.getByLabel("Filter peers").fill("PEER-2399");
  await page.getByText("1 of 2400 peers shown").waitFor();
});

test("volumes show their availability and the bytes that exist only at their homes", async (context) => {
  const proxy = await openThroughProxy(context);
  const headers = { Authorization: `Bearer ${url.split("=")[1]}`, Connection: "close" };
  const status = await (await fetch(new URL("/v1/status", url), { headers })).json();
  const volumes = [
    { path: "camp", site: "calama", available: true, single_site_bytes: 3 << 20, oldest_single_site_seconds: 7300 },
    { path: "north", site: "kiruna", available: false },
  ];
  const reply = JSON.stringify({ ...status, ready: false, volumes });
  proxy.intercept = (request, response) => request.url === "/v1/status" && response.end(reply);
  await waitForText("Ready only in camp");
  await openDirectory("camp");
  assert.equal(await page.locator("#old-listing-notice").isVisible(), false);
  await page.locator("#breadcrumbs a").first().click();
  await waitForText("3.0 MiB only at calama, the oldest for 2 hours", findEntry("camp"));
  await page.locator("#old-listing-notice").waitFor();
  await page.locator("#health-tab").click();
  await waitForText("Unavailable, home at kiruna");
});

test("an admin invites, demotes and removes members, and a reader is offered no write", async () => {
  createFiles("plan.dwg");
  await page.getByRole("link", { name: "Members" }).click();
  await page.getByLabel("Member to invite").fill("dora");
  await clickButton("Invite");
  await waitForText("one laptop of dora (writer)");
  const ticket = (await page.locator("#ticket").innerText()).split(" ")[2];
  const laptopArguments = ["--data-dir", join(directory, "dora")];
  const joinArguments = ["join", ticket, "--site", "perth", "--name", "dora-1", "--listen", buildListenAddress(0)];
  execFileSync(MESHDRIVE_BINARY, [...laptopArguments, ...joinArguments], { env });
  const laptop = spawnCommand([...laptopArguments, "serve"], "ignore");
  await page.getByLabel("Role of dora").selectOption("reader");
  await answerQuestion();
  await waitForText("dora now has the role reader");

  await runUntilOutput([...laptopArguments, "member", "list"], "reader");
  const tab = await page.context().newPage();
  await tab.goto(await servePage(...laptopArguments));
  await tab.getByLabel("Select plan.dwg").check();
  await waitForText("Keep offline", tab);
  assert.doesNotMatch(await tab.locator("main").innerText(), /Upload|New directory|Rename|Delete/);
  await tab.getByRole("link", { name: "Members" }).click();
  await waitForText("kiruna-1", tab);
  assert.doesNotMatch(await tab.locator("main").innerText(), /Invite|Remove/);
  await tab.close();
  laptop.kill();

  await clickButton("Remove member dora");
  await answerQuestion();
  await waitForText("The removal is complete");
  assert.deepEqual(await page.locator("#member-rows a").allTextContents(), ["ana", "ben", "carla"]);
});

test("an admin invites a guest, sets its expiry and revokes the invitation", async () => {
  await page.getByRole("link", { name: "Members" }).click();
  await page.getByLabel("Member to invite").fill("erik");
  await page.getByLabel("Guest").check();
  await page.getByLabel("Ends after").fill("30");
  await clickButton("Invite");
  await waitForText("one laptop of erik (guest, writer)");
  const ticket = (await page.locator("#ticket").innerText()).split(" ")[2];
  await waitForText(/^until /, page.locator("#member-rows"));
  await clickButton("Set the expiry of erik");
  await answerQuestion("never");
  await waitForText("The membership of erik does not end.");

  await clickButton("Revoke the invitation of erik");
  await answerQuestion();
  await waitForText("The invitation is revoked.");
  await page.locator("#ticket-panel").waitFor({ state: "hidden" });
  const joinArguments = ["join", ticket, "--site", "perth", "--name", "erik-1", "--listen", buildListenAddress(6)];
  const result = spawnSync(MESHDRIVE_BINARY, ["--data-dir", join(directory, "erik"), ...joinArguments], { env });
  assert.match(String(result.stderr), /revoked/);
});

// From the first access list on, the servers' pages are no admin's any more.
test("an admin's laptop manages groups and volumes, and an upload above the quota says so", async () => {
  const laptopArguments = ["--data-dir", join(directory, "ana-laptop")];
  const ticket = execFileSync(MESHDRIVE_BINARY, ["--peer", "perth-1", "invite", "ana"], { env, stdio: "pipe" });
  const joinArguments = ["join", String(ticket).trim(), "--site", "perth", "--listen", buildListenAddress(7)];
  execFileSync(MESHDRIVE_BINARY, [...laptopArguments, ...joinArguments], { env, stdio: "pipe" });
  spawnCommand([...laptopArguments, "serve"], "ignore");
  await runUntilOutput([...laptopArguments, "status"]);
  await page.goto(await servePage(...laptopArguments));
  const submitChange = async (buttonName, answer, expected) => {
    await clickButton(buttonName);
    await answerQuestion(answer);
    await waitForText(expected);
  };

  await page.getByRole("link", { name: "Volumes" }).click();
  await page.getByLabel("Name of the group").fill("payroll");
  await page.getByLabel("Member to add").fill("ana");
  await clickButton("Add to group");
  await waitForText("ana", page.locator("#group-rows"));
  await page.getByLabel("Name of a new volume").fill("hr");
  await page.getByLabel("Close it to all but").fill("payroll");
  await clickButton("Create volume");
  await waitForText("payroll: write");
  await submitChange("Grant read access to hr", "ben", "ben may read in hr now.");
  await submitChange("Set the quota of hr", "lots", "is not a size");
  await submitChange("Set the quota of hr", "4 KiB", "0 B of 4.0 KiB");

  await page.locator("#volume-rows").getByRole("link", { name: "hr" }).click();
  await page.locator("#breadcrumbs").getByText("hr").waitFor();
  await chooseUpload("salaries.csv", "1".repeat(5000));
  await waitForText("of its quota of 4.0 KiB");

  await page.getByRole("link", { name: "Volumes" }).click();
  await submitChange("Take ben off the list of hr", undefined, "ben is off the list of hr.");
  await submitChange("Make hr read-only", undefined, "hr is read-only now.");
  const volume = JSON.parse(execFileSync(MESHDRIVE_BINARY, [...laptopArguments, "volume", "list", "--json"], { env }));
  assert.deepEqual(
    [volume.access, volume.quota_bytes, volume.read_only],
    [[{ principal: "payroll", level: "write" }], 4096, true],
  );
  await submitChange("Delete the volume hr", undefined, "hr is deleted.");

  await page.goto(url.replace("#", "#view=access&"));
  await waitForText("payroll", page.locator("#group-rows"));
  assert.equal(await page.locator("#new-volume").isVisible(), false);
});

function runUntilOutput(args, expected = "") {
  return waitUntil(() => {
    const { status, stdout } = spawnSync(MESHDRIVE_BINARY, args, { env, input: "contours" });
    return status === 0 && stdout.includes(expected);
  });
}

test("a laptop that starts offline lists and downloads its pinned files", async () => {
  const names = ["server-0", "server-1", "server-2", "server-3", "laptop"];
  const peers = names.map(
    (name, index) =>
      `[[peer]]\nname = "${name}"\nmember = "ana"\nsite = "perth"\nkind = "${name.split("-")[0]}"\n` +
      `listen = "${buildListenAddress(1 + index)}"\n`,
  );
  writeFileSync(join(directory, "field.toml"), `name = "field"\n${peers.join("")}`);
  execFileSync(MESHDRIVE_BINARY, ["cluster", "init", "field.toml", "--output", "field"], { env, cwd: directory });
  const startPeer = (name) => spawnCommand(["serve", "--data-dir", join(directory, "field", name)], "ignore");
  const laptopArguments = ["--data-dir", join(directory, "field", "laptop")];
  const processes = names.map(startPeer);
  await runUntilOutput([...laptopArguments, "put", "--force", "-", "maps/north/map.txt"]);
  await runUntilOutput([...laptopArguments, "pin", "maps/north"]);
  await runUntilOutput([...laptopArguments, "pin", "--json"], '"complete":true');
  await Promise.all(processes.map((child) => child.kill("SIGKILL") && once(child, "exit")));
  startPeer("laptop");
  await runUntilOutput([...laptopArguments, "pin", "--json"]);

  await page.goto(await servePage(...laptopArguments));
  for (const name of ["maps", "north"]) {
    await findEntry(name).getByRole("link").click();
  }
  assert.equal((await downloadRow(findEntry("map.txt"))).content, "contours");
});
