/** Estimates each seat's debt from confirmations, and turns the certified debts into weights. */
package repmesh.core.credibility;
