# The built-in job ran instead of a jar's job of the same name

**How it showed.** A shaded jar listed its own job `meter`, and also contained `MeterJob`. `weir upgrade` succeeded, and the bills kept the old logic.

**Cause.** `ServiceLoader` reads the parent loader's service files first. The engine's file named `MeterJob`, the jar defined that class, and so it passed the test for a class of the jar.

**Fix.** `JarClassLoader.getResources` returns only the jar's list of jobs, and otherwise the jar's resources first, as for classes; so a jar's connector also precedes a built-in one of its scheme.
A merged service file can list both jobs. Their order is an accident of the build, so two jobs of one name are refused.

**Tests.** Three cases of `JarJobLoaderTest`, which failed before the fix.
