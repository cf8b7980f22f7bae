/**
 * Decides how much each reporter's word weighs, from how its verdicts matched what others later
 * confirmed.
 *
 * <p>Seats short of a quorum can move nobody, and nobody is ever worth more than one seat. Only as
 * many seats are ever worth less as can be liars. What is learned depends on stamps, not on the
 * order of arrival. The package sees news, the directory and the filed verdicts through {@link
 * repmesh.core.trust.Evidence}, and hands out {@link repmesh.core.trust.Weights}. The argument is
 * in docs/credibility.md.
 */
package repmesh.core.trust;
