# Bug 502: results depended on the locale

- **Symptom.** Under `LC_ALL=C`, `key` reported an existing non-ASCII key as absent. Under an Arabic locale, replies and logs had non-ASCII digits.
- **Causes.** Java decodes arguments and file names by the locale, before any code runs, and replaces what it cannot decode. About 450 calls format with the default locale.
- **Fix.** `bin/headwater` starts Java under `C.UTF-8`, and an argument with a replaced byte is refused. Every main method first sets the root locale and UTF-8 output.
- **Rejected.** A locale argument in each call, enforced by Error Prone's `DefaultLocale`: it leaves the libraries out, and lengthens 450 calls.
- **Enforcement.** `LocaleTest` fails for a main method that does not start with `ProcessLocale.setRootLocale`, and runs the launcher under both locales.
  Error Prone already refuses the default charset and case conversion without a locale.
