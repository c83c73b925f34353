# A credential that opens files only

## Problem

WebDAV's password was the peer's `api-token`, and the deployment recipe enrolled every server under the admin. So the password that a whole site shares could issue an admin's ticket.

## Options

| Option | Verdict |
| --- | --- |
| Only change the recipe | The first server is always an admin's, and existing drives stay open. |
| Refuse administration on TCP | It breaks documented programs. |
| A list of forbidden routes | A new route would be open by default. |
| **A second token with a list of permitted routes** | Built, with the new recipe. |

The forced release of a lease shares its route with the ordinary one, so the check parses the query instead of matching its text. The token changes no pin, because a site's server holds them for everyone.
A test sends every other write route of the OpenAPI document with it. The `api-token` still opens WebDAV, so the changelog tells operators to replace one that users know.
