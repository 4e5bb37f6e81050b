# What is left of the night

Figures are simulated unless they say otherwise, and give times over the bound. On seeds 1 to 20 of `real-8k`, peril and insurance took the finish from 1.40 to 1.31.
