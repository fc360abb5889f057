// Compiled by `npm run lint`: the implementation must have everything that types.d.ts declares.
import type * as declared from "hivegraph";
import * as implemented from "../src/index.js";

implemented satisfies Omit<typeof declared, "HivegraphError">;
new implemented.HivegraphError("ERR") satisfies declared.HivegraphError;
