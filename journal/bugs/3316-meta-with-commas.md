# 3316: `--meta a=1,b=2` was one value

**Found by** an independent model tester.

**How it showed.** `{meta.xsec}` was `729.8,year=2018`.

**Cause.** The text was cut at its first `=`.

**Fix.** A value with `,KEY=` in it is refused. Splitting it was rejected, since a value may be meant so.

**Test.** `TestWhatIsAskedOfADatasetIsKept`

**Cost.** Such a value needs a space after its comma.
