// @ts-check
// Drives one page of Chromium for Browser.java. Each input line is a JSON array of a Playwright
// page method and its arguments, and each output line an object with "result" or "error".
// Usage: node browser.js CHROMIUM_EXECUTABLE CONTEXT_OPTIONS_JSON
import {createInterface} from "node:readline";
import {chromium} from "playwright-core";

const [executablePath, contextOptions] = process.argv.slice(2);
const browser = await chromium.launch({
  executablePath,
  args: ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
});
const page = await browser.newPage(JSON.parse(contextOptions));
/** @type {string[]} */
const pageErrors = [];
page.on("pageerror", error => pageErrors.push(String(error)));
page.on("console", message => {
  if (message.text().includes("Content Security Policy")) {
    pageErrors.push(message.text());
  }
});

for await (const line of createInterface({input: process.stdin})) {
  const [method, ...methodArguments] = JSON.parse(line);
  try {
    const result = await Reflect.apply(Reflect.get(page, method), page, methodArguments);
    console.log(JSON.stringify({result: String(result), error: pageErrors[0]}));
  } catch (error) {
    console.log(JSON.stringify({error: String(error)}));
  }
}
await browser.close();
