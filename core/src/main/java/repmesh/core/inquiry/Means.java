package repmesh.core.inquiry;

import java.util.function.IntFunction;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.quorum.Rules;

/** What all inquiries share. {@code heads} gives the last page heard of a log, or its origin. */
record Means(Self self, Rules rules, Errands errands, IntFunction<Header> heads) {}
