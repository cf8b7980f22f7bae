/**
 * Answers "why?" about a prefix, when an operator asks: who said what, in which signed page.
 *
 * <p>Nothing is kept for this beforehand, and nothing here decides anything. The evidence has the
 * live verdicts. Those behind an older block are still in their reporters' logs, where the
 * witnesses search for them, a slice at a time. Start at {@link repmesh.core.inquiry.Inquiries}.
 */
package repmesh.core.inquiry;
