# The loader stored 12:00 BST as 12:00Z

**Found by.** An independent tester (a model) of the loader and the links.

**Symptom.** With `--time-format 'yyyy-MM-dd HH:mm:ss z'`, BST, IST, CST, MST and AEST all gave wrong instants, with exit 0.

**Cause.** The JDK maps a zone name to some region that uses it. The loader applied that region's offset for the date, whether the name meant standard
or summer time.

**Fix.** An offset, `UTC`, `GMT` and a region id need nothing else. Any other name needs `--time-zone`, and must be what that region is called at that
time. The name also decides a time that a clock change repeats. Long names and the region id `CET` had the same fault.

**Rejected.** Refusing the letter `z`: it also reads `UTC`. `appendZoneText` with preferred zones still forgets whether the name meant summer time.

**Cost.** A load of such names needs `--time-zone`, one region for each load, and formats each value once more. HTTP has no such parameter, so it
refuses them.

**Test.** `MisreadInputTest.zoneNameIsReadOnlyInARegionThatUsesIt`.
