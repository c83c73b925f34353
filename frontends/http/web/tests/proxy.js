/** An HTTP proxy between the browser and the peer, which can answer or drop chosen requests. */

import { once } from "node:events";
import { createServer, request as createRequest } from "node:http";
import { Readable, pipeline } from "node:stream";
import { buffer } from "node:stream/consumers";
import { page, url } from "./support.js";

/**
 * Opens the page through a proxy, until the end of the test with `context`.
 *
 * If the result's `intercept(request, response, { body, saveCount })` returns a true value, the request is not
 * forwarded. `replies` collects the URL and the status of the others.
 */
export async function openThroughProxy(context) {
  const proxy = { intercept: () => false, replies: [] };
  const server = createServer({ keepAliveTimeout: 0 }, async (request, response) => {
    const batch = request.url === "/web/batches" && (await buffer(request));
    const body = batch ? Readable.from([batch]) : request;
    const saveCount = batch ? String(batch).split('"method":"PUT"').length - 1 : Number(request.method === "PUT");
    if (!proxy.intercept(request, response, { body, saveCount })) {
      const { method, headers } = request;
      const upstream = createRequest(new URL(request.url, url), { method, headers, agent: false }, (reply) => {
        proxy.replies.push({ url: request.url, status: reply.statusCode });
        pipeline(reply, response.writeHead(reply.statusCode, reply.headers), () => {});
      });
      pipeline(
        body,
        upstream.on("error", () => response.destroy()),
        () => {},
      );
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  await page.goto(Object.assign(new URL(url), { port: server.address().port }).href);
  await page.locator("#files").waitFor();
  return proxy;
}
